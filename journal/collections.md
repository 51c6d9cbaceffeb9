# Living with the garbage collector

## The problem

After [the data path](data-path.md) was rebuilt, the rate held was set by single moments. With two operators down, a second without a collection
had a p99 of 25 to 35 ms at 50,000 notes/s, and one with a collection had 70 to 160.

A log of each node, in steps of 50 ms, showed four things.

- **A collection is short but takes a third of the cores.** Marking is 39 ms of CPU over 70 ms, and write barriers add 16. The sweep's 30 ms mostly finds idle time.
  Go's share of a quarter cannot be set. The 150,000 live objects have no one source: half belong to connections, at 54 each.
- **The nodes collect together.** They store the same notes, so their heaps fill at the same pace. A note then meets the backlog at each of them.
- **A node is fuller than it looks.** At 1.5 of 2 cores, Go's processors are idle for only 5% of the time. The syncer keeps one while it waits for the disk.
- **Clients answer a slow moment with more work.** Pings added half as many frames again, second copies a sixth, and dials tripled.

## How small gains were measured

Equal runs differed by a half in their p99, which hides any gain under that. So a trial build changed its variant every second, within one run.
Each of three 2-core nodes was made to collect once a second, and the load recorded each write under the variant of its second.
Other work shared the machine. The traffic is `peak.json`'s, opaque, at 50,000 or 52,000 notes/s, with two operators down.
Each variant has 5 to 10 s of a run, so only rows of the same run compare. Figures are p95 and p99 in ms.

| variant | without it | with it | kept? |
| --- | --- | --- | --- |
| No collection at all, as a floor | 54, 95 | 36, 50 | |
| A tick of 3.5 ms, and not about 1.9 | 54, 95; 47, 79; 46, 85 | 46, 72; 40, 65; 38, 66 | As the next row |
| A tick that grows as busy / (1 − busy) | 61, 95 | 55, 82 | Yes |
| A tick of 4.9 ms; of 1 ms | 40, 65; 52, 97 | 46, 71; 53, 120 | No |
| Rounds of 7 ms, with the old tick | 47, 79 | 46, 88 | No |
| Reads and handshakes wait out the whole collection | 54, 95; 49, 112; 40, 65; 51, 80 | 47, 77; 46, 85; 37, 62; 43, 71 | As the next row |
| Reads and background work wait out its first 70 ms | 56, 91 | 47, 67 | Yes |
| The same for 130 ms; with handshakes too | 47, 67 | 59, 100; 74, 148 | No. That run was the noisiest. |
| Passes of 24 sockets, so that replies overtake new work | 54, 95; 51, 81; 40, 65 | 43, 70; 52, 97; 39, 66 | No |
| A third processor on two cores | 54, 95 | 72, 102 | No |
| Clients ping after 45 ms, and send second copies after 150 | 54, 95; 52, 97; 55, 82 | 49, 78; 49, 112; 54, 80 | No. It also slows leaving a frozen operator. |
| Transitions 10 ms further apart | 40, 65 | 41, 72 | No |

The longer tick costs 2 to 3 ms at the median on a nearly full node, and nothing on one that is under half busy.

## Taking turns

Each operator now collects only in its own fifth of a second, by the time of day, in the last such turn that its heap has room for. It also lets the
node know when a collection begins, which the reads' wait needs. The heap grew from five eighths of the node's memory to three quarters, to pay for collecting early.

These are whole runs on a machine that ran nothing else, at 50,000 notes/s, with one operator killed and one frozen. They have the old tick, and no waiting reads.

| | worst 5 s, p99 in ms |
| --- | --- |
| Go chooses the moment | 106, 134, 121 |
| Turns | 98, 109, 94 |
| Turns, and later pings | 84, 98, 102 |
| Later pings alone | 135, 98, 85 |

We had guessed that turns would nearly remove the peaks, since a lone collection looked harmless in one log. They take a sixth off.

## What failed: workers that take the loop's turns

The idea was to have only two busy threads on two cores. Whichever worker finished a pass would run the protocol itself, with its data still in the cache,
and spare processors would serve the syncer and the collector. It is commit `7a78a06`. These are whole runs at 60,000 notes/s, with two operators down.

| | p50, ms | worst 5 s, p99 in ms |
| --- | --- | --- |
| The loop on its own goroutine | 26, 16 | 166, 146 |
| The same with a third processor | 17 | 136 |
| Workers take the turns | 58, 40 | 935, 575 |
| With a third processor | 43 | 201 |
| And each worker tied to a core | 34, 27 | 168, 167 |
| And all other threads at a low priority | 24, 20 | 192, 108 |

Most likely a turn then waits behind a worker's whole pass, and the other worker's sockets wait behind the turn. Even with the collector at a low priority, its peaks stayed.

## Two finds on the way

A repeat that overtook its first copy was signed for only when it was offered again, a second later. The log showed about five such notes a second.

The map of the latest notes' places took 35 MB and 2% of the CPU. It is now indexed by four bytes of each id. The first try used the id's first four bytes,
which are its time, so it forgot nearly every note.

## What binds now

Marking, still. To shorten it, a connection would have to be a few objects and not 54, and most of those are inside Go's TLS. To make it rare,
frames and messages would have to live outside Go's heap. The rest of the profile is flat: the kernel's sockets are 22%, the loop 29%, and signatures 12%.
