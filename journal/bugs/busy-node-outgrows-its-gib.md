# A busy node outgrew its 1 GiB

**Found by** a model that ran `endurance.json` at 2,000 notes a second. A node with the default `memory_mib` reached 1,134 MiB. A second run passed 1,024 after nine minutes.

**Cause.** No leak: the live heap levels off at 250 MiB. But nothing added up what the process holds.

1. Built with cgo, Pebble keeps its cache in C's heap. glibc gives each thread an arena, and what is freed in one serves no other. After nine minutes the cache of 48 MiB took 120 to 150, and was still growing. `scripts/release` builds without cgo.
2. Go's memory limit was the heap's size plus its gaps plus slack, so 960 MiB or more, with no allowance for the cache or the program. It also rose whenever the process reached it.

**Fix.** C has one arena, in which the cache takes 58 MiB. Go's limit is `memory_mib` less the program and twice the cache, which is 888 MiB. Only what is live can raise it.

A model that tested that fix saw 270 MiB with a setting of 256. The heap that is kept resident was larger than that limit, and is now fitted to it. `TestTheResidentHeapFitsItsBudgetAtAnySetting` shows it.

**Wrong guess.** The wiped node's catching up. All five nodes grew alike.

**Tests.** `TestACacheTakesItsSizeWhicheverThreadsFillIt` and `TestGoKeepsToItsBudgetUnlessWhatIsLiveNeedsMore` in internal/node/heap.
In the whole workload, four nodes then peaked at 935 to 969 MiB, and the paused one at 1,018 as it resumed. One of the four was built without cgo.
The load shared the nodes' cores in that run, so its times do not compare: its longest stall was 11 s, with no more collections than at other times.
The case of [node-outgrows-memory-mib](node-outgrows-memory-mib.md) holds 89 of its 128 MiB.

**Cost.** Go collects up to a tenth earlier when the heap has many gaps. The CPU for a note was 1,538 µs, against 1,565 before. Threads share one lock in `malloc`, which was not measured on a node with many cores.

**What remains.** A node still goes past `memory_mib` when about half of that is live, as in an overload.
