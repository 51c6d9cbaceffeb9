# The path from the baseline

All runs have five nodes of 2 cores on one 32-core virtual machine and one disk. Its speed varied by up to a half with
other tenants. [docs/performance.md](../docs/performance.md) has the current figures. Runs here were cut to 5 to 14 s, so
they compare with each other only.

## Throughput (`versus.json`)

The first runs settled 106,000 to 140,000 notes/s, and settling took 2 s. Acknowledgments were far ahead of consumption.

**The cause was a queue, not a cost.** Each node admitted 8 MiB at the pace of its fastest two peers. That queue sat in
the links between nodes, in front of every fetch and vote, so desks fell behind, their notes spilled into the tables, and
that took the CPU that they needed. Now a node admits 2 MiB ahead of its *slowest* peer, and stops counting a peer
after 100 ms, so a slow or frozen one holds nobody back. Notes wait in their senders instead.

| change | settled/s, three runs |
| --- | --- |
| just before the baseline (`de82d41`) | 106k, 140k, 126k |
| that window, fresh runs in one record (below), no allocation in Merkle paths, sorted spent ids (`cd31c42`) | 247k, 266k, 291k |
| the same with a 4 MiB window and rounds 2.5 ms apart | 169k, 206k, 181k |
| fewer bytes for each note (`dea27c1`) | 254k, 239k, 226k |
| the same with a 1 MiB window | 244k, 229k, 223k |
| `dea27c1` with 256 MiB of log between checkpoints and `GOGC` 200 (kept) | 293k, 210k, 319k |

The last three rows ran side by side on a busier host. The 210k run lost 44 s of CPU to it, with its neighbours.
The five nodes now write about 1.1 GB/s to one disk, which is near all that it can take.

## Batching between nodes

A round is the unit: one fsync, one signature and one frame for each peer. Two ways to store its notes were built.

- **Keys for each run** (`bcb3814`): nine map operations in a run's life. At one note a request a run holds 1.3 notes,
  and adding them was 12% of node CPU, with 6% more to find and delete them.
- **One record for each round** (`3448461`, kept), indexed in memory. Only runs that linger get keys. Adding fell to under 2%.
  Filing the fifth of the notes that go to absent wallets now costs 7 to 8%, so the gain at peak was about half the hope.

Spacing rounds 2.5 or 4 ms apart instead of 1.5 changed nothing at peak, because a busy node's rounds are that long anyway.

## Latency at peak: a miss

The goal was an ack p99 of 15 ms. The baseline had 310 to 530 ms, at 218 µs of node CPU a note. The work below brought
that to about 100 ms, and CPU only to about 195 µs. The nodes run at 75 to 85% of their cores, an acknowledgment
crosses the Go scheduler about ten times, and any burst of background work queues at each crossing.

The profile is flat: client sockets 26%, signatures 10 to 16%, filing 8%, allocation 8%, and nothing else over 6%.
On this machine a cache miss costs 200 ns, a first touch of a page 2 µs, and a signature check 45 to 60 µs.

| tried | result |
| --- | --- |
| Huge pages for the heap | Dropped. Memory latency fell by a fifth, but the first touch of 512 MiB took up to 1,280 ms, against 285. |
| `GOMAXPROCS` at twice the cores, with `GOGC` 300 | Dropped. Direct p99 1,977, 173 and 125 ms, against 111, 145 and 120. |
| `GOGC` 60 instead of 150 | p99 101, 78 and 83 ms, against 99, 98 and 110. Dropped for the throughput above. |
| Data on tmpfs | No better, in one run at half the rate. |
| Half the rate | p99 still 65 ms, at nearly the same CPU. Smaller batches cost as much as larger ones. |
| No polls, collects or reconnects | CPU down 6%, p99 85 to 93 ms. |
| Desks space their transitions by the queueing that they see | Kept. Transitions fell from 4,200/s to 1,900. We expected a sixth of the CPU back. This and the fresh records together gave 7%. |
| Table writes rest, and handshakes are paced | Kept, and not measured alone. |

Wrong guesses: that signatures would dominate; that fewer transitions would free CPU; and that the collector did not make the tail (below).

## Two operators lost

With three nodes doing the work, the first runs collapsed: clients took busy nodes for frozen ones, sent again, and dialled
more. Then late desks' notes were filed, which made desks later. These changes ended that:

- A ping is answered outside the protocol loop, and a client waits four times as long for each further operator.
- A node that is repairing a long gap turns clients away. Desks that went back to one probably caused the 1.5 s stalls.
- Gossip is four times as rare under load, and fresh runs are filed after 0.8 s.

Peers' frames still waited 50 to 100 ms to be read, behind a thousand clients' goroutines. Small replies now share one
writer (in all three rows below), peers' sockets are polled every 2 ms, and the loop yields after each turn.

| 8 s with one killed and one frozen | direct ack p99, three runs |
| --- | --- |
| neither polling nor yielding | 288, 144, 144 ms |
| polling only | 185, 188, 153 ms |
| both (kept) | 136, 165, 132 ms |

The ranges overlap, so only the direction is known.

## A collapse that was the client's

`wipe-under-load.json` collapsed three times, each while other work was taking the machine's CPU. The first guess was the
nodes' collector, spinning at its memory limit, and that limit now follows the live heap. It collapsed again.

Starving each side in turn settled it. The load was 10,000 notes/s with 6 s of 45,000, one run each:

| starved | worst ack | outcome |
| --- | --- | --- |
| nodes, one core each | 1.0 s | Back to normal within 2 s of the burst's end. |
| 2,000 clients in one process, five cores | never | 5,187 notes in doubt, and still 14 s behind at the end. |
| the same, with the change below | 25 s | Every note acknowledged, and level again by the end. |

A starved client heard every answer late, took each operator for frozen, and spent its CPU on dialling the others.
It now watches how late its own timers fire, and waits that much longer. Recovery is still slow.

## Halving the tail

Execution traces, and the worst ack of each 25 ms on each node, showed what the flat profile hid. **The collector did make the
tail.** Each of its cycles marked for 85 to 100 ms, every 1.8 s, and the node acknowledged next to nothing meanwhile. Some 500
client goroutines were drafted to help it, and stood in line ahead of the loop. An earlier test had cleared it wrongly:
changing `GOGC` changes how often that happens, and at any setting it hit more than 1% of the notes.

Single runs of `peak.json` with opaque notes, 14 to 24 s each, in order. Other work on the machine moved them by up to half.

| change | ack p50, p99, ms |
| --- | --- |
| before (`44706c8`) | 21, 174 and 23, 192 |
| The store's layer holds no pointers, and finds keys by hash ([storage.md](storage.md)) | 19, 113 |
| Runs for absent wallets are filed at once, while they are in the cache | 14, 89 |
| One goroutine reads all clients ([transport.md](transport.md)) | 10, 73 |

Then a table for each busy key took a signature check from 48 to 20 µs. It only accepts the plain equation, which ZIP 215
always accepts, and the library judges everything else. An owner had also kept each follower's last vote, and with it a
whole frame, for a minute for every wallet's chain.

Side by side on a machine of their own, with sealed notes:

| ack p99, ms, three runs | `44706c8` | `484d526` |
| --- | --- | --- |
| peak, 18 s | 1,378, 161, 179 | 73, 83, 73 |
| two lost, worst 5 s | 929, 531, 359 | 193, 180, 210 |
| two lost, longest stall | 1,235, 1,046, 517 | 236, 289, 295 |

CPU for each note hardly fell, from 205 to 190 µs, because a node spends what it saves on smaller rounds and more
transitions. At 20,000 notes/s it is nearly as busy as at 40,000, and it carries 80,000 opaque ones with a p50 near 30 ms.

| tried | result |
| --- | --- |
| Stopping the world to mark (`GODEBUG=gcstoptheworld=1`) | Better with five nodes up: p99 73 and 69 ms, against 99 and 114. Worse with three on a quiet machine: 63 against 49. A pause grows with the connections, so it was dropped. |
| Holding only the loop while the collector marks | 65 ms against that 49. Dropped. |
| Starting a collection early, to spare the helpers | No gain once clients shared a goroutine. Dropped. |
| Giving up the core's scheduler slot before each fsync | Peers' frames were read sooner, and syncs returned later. No gain. |
| Rounds 0.7, 1.5, 2.5 to 3 or 4 ms apart | 0.7 was worst, and the rest were within the noise. 2.5 is kept for the slack that it leaves. |
| Pages of 1.5 MiB and transitions of 1,536 notes, for a backlog | Others' worst window fell from 494 to 280 ms, and the drain from 108,000 to 95,000/s. Dropped, since neither met the target. |
| A desk that sleeps between chunks of notes, so that its sockets are read | Worse: 738 ms. The load process was simply short of cores. |
| `GOGC` 400 in the load process | Every run stalled for 1 to 3 s, when its heap reached memory that had never been touched. |

## A long run

Twenty minutes at 20,000 notes/s left 7 GB on each node, nearly all of it notes for wallets that never come. The p50 rose from
6 to 18 ms, partly through other work on the machine. Lookups in the tables took 9% of the CPU, and compaction 12%. One poll
asked about the same absent wallet many times, so recent lookups are now remembered.

## A collapse that was the nodes'

One run with two operators lost never finished, on a slow host. With one core a node it happened twice in two tries: two minutes after
the load had ended, the nodes were still busy and declining writes. An output's delivery was written off after a second, so once the
queues were longer than that, its owner and all four stand-ins appended it again and again, 16 MiB at a time.

An attempt now lasts until the lane has answered, and retries wait while 1 MiB is under way (`c7db47f`). The same run then ended within
80 s with no violation, though 5% of its notes were left in doubt. It was run once.

## What the collector costs, and what is left without it

To learn how much there was to gain, a build ran with no collector and 2.3 GB of memory touched beforehand. All runs here have opaque notes.

| `peak.json`, 14 s, in order | ack p50, p99, ms |
| --- | --- |
| no collector | 10, 29 |
| as released (`d217f55`) | 12, 61 |
| no collector | 11, 44 |
| as released, with 3 cores a node | 10, 58 |
| no collector, and data on tmpfs | 6, 20 |

So 15 ms is out of reach on this machine even with no collector and no disk. With two operators lost, that build's worst 5 s was still 102 ms.
The tail follows the machine's speed steeply: when the same build took 167 µs a note instead of 195, its p99 was 31 to 46 ms.

A collection's cost was its 195,000 live objects, at about 200 ns each. These went:

| objects | why there were so many | now |
| --- | --- | --- |
| 23,000 groups of keys | One for each table and shard, in each layer | Allocated 256 at a time (`27bef4f`) |
| 13,000 outputs and timers | A follower's timer outlived the delivery by seconds | A timer only for those still waiting after 200 ms (`f077627`) |
| thousands of wallets' chains | Their owners kept them for a minute | One second, unless the chain is bound to an account (`f077627`) |
| 7,000 checked signatures | An LRU list of closures | A fixed array (`9611100`) |

The layer also reuses the chunks of large values, which were a sixth of all allocation. In one pair of runs, marking fell from about 47 to 31 ms
of CPU, and collections came every 3.1 s instead of 2.6. We expected the layer's new flat index to save 3% of the CPU. It saved under 1%.

Side by side on a machine of their own, with sealed notes, the gain was small and the throughput fell by 3%. We did not find why it fell.
The old build's first and third runs lost much CPU to other tenants.

| three runs | `d217f55` | `7ba6ae7` |
| --- | --- | --- |
| peak, ack p99, ms | 471, 79, 140 | 75, 69, 62 |
| `versus.json`, settled/s | 319k, 306k, 304k | 299k, 302k, 297k |

| tried | result |
| --- | --- |
| Profile-guided optimisation | 171 and 172 µs a note, against 166 and 169. The work waits for memory. Dropped. |
| Huge pages, touched at the start | p50 7.1 and 7.4 ms against 8.1 and 7.8, and 398k and 436k notes/s against 374k and 386k. An idle node would hold 700 MiB. Dropped. |
| Huge pages, touched when first used | p99 82 and 39 ms, against 23 and 34. Dropped. |
| Transitions at least 14 ms apart, three nodes up | p99 44 and 49 ms, against 54 and 49. With rounds 5 ms apart too, 41 and 47, but the p50 rose from 10 to 13. Dropped. |
| Stopping the world to mark, three nodes up | p99 85, 69 and 71 ms, against 112, 59 and 50. Dropped again. |
| Four scheduler slots on two cores | p99 74, 67 and 53 ms, against the same. Dropped again. |
| Checkpoints out of step between replicas (`61e5f69`) | p99 84, 64 and 67 ms, against 61, 71 and 61. Dropped. |
| A library's pool for the chunks, in powers of two (`27bef4f`) | 218k, 215k and 187k notes/s, against 219k, 214k and 216k for finer sizes, which waste less of a layer and were kept. |
| A window of 3 or 5 MiB ahead of the slowest peer | 255k and 264k, or 213k and 172k notes/s, against 254k and 298k for 2 MiB. Dropped again. |

With opaque notes `bursts` had a p99 of 69 ms. So its seconds with sealed notes are probably the load process's, which seals and opens for every client.

## Sending ahead of the fsync

We had concluded that 15 ms was out of reach, from a flat profile. Tracing acknowledgments across the processes showed that the
median was waits: two rounds and two fsyncs in a row. So an `Append` or an `Accept` now leaves every 1.25 ms, ahead of its
sender's fsync, and a node signs for its own write in the round that stores it, not in the next (`08c91d0`).

The hard part is a crash between the send and the fsync. Peers then hold entries that their writer has forgotten.

| way to make that safe | verdict |
| --- | --- |
| A durable lease on entry numbers, which a start skips past | Unsound. A gap in a lane means "consumed", so the writer would tell others that acknowledged notes are gone. |
| The start fetches its own lane back, and goes on from the longest copy | Unsound. An entry may be only on a disk that is restored later, or in a message that is still on its way. |
| A new epoch at each start | Sound, but the node must catch up first. A prototype took 5 to 9 s to vote, against 0.8. |
| **New lanes after a start that sent ahead** (kept) | A random salt is added to the epoch in the lane's name. `Position` keeps its bytes, and the node votes at once. |

A reboot already cost each shard a lane, and now a crash does too. A restarted node waits 30 s before it sends ahead, so a loop
of crashes costs none. We first gave the early envelopes a session for the receiver to check. Sending only to peers that have answered does the same with no new field.

## The heap

Huge pages had been dropped twice: touched at the start they made an idle node large, and touched at first use they stalled it. Now a
goroutine touches them ahead of the allocator, in proportion to the rate of allocation, and a quiet node hands them back (`7d241a5`).
In a test of the package alone, 780 MiB fell to 20 MiB some 35 s after the load ended. An idle node holds 80 MiB.

A page that the virtual machine has never used is several times slower to touch. On a crowded host the allocator overtook that goroutine, and
a run collapsed with half its CPU in page faults. So the heap now grows only into what has been touched (`18288a6`).

## What each change gave

`peak.json` for 10 s, three rounds in turn, with the same load process, on a machine of their own. The host was in its slow state, as in all runs below.
The first row's first run met memory that had never been used.

| nodes | ack p50, ms | ack p99, ms | CPU, µs a note |
| --- | --- | --- | --- |
| before (`5968372`) | 51, 16, 21 | 968, 75, 270 | 209, 196, 196 |
| the heap, fewer allocations (`65e35ca`), one copy of a round's runs (`b004267`), and that hour's work on overload | 16, 13, 18 | 142, 54, 84 | 190, 185, 182 |
| and sending ahead every 1.25 ms (kept) | 9.4, 11.9, 10.4 | 61, 56, 50 | 189, 193, 191 |
| the same, every 2.5 ms | 10.9, 10.1, 10.9 | 45, 52, 53 | 189, 190, 186 |
| every 1.25 ms, in a profile-guided build | 10.0, 10.1, 12.1 | 53, 56, 64 | 192, 193, 196 |

The changes in the second row were not timed apart. The profile-guided build gained nothing for the second time, and was dropped.

Logging each collection, checkpoint and slow turn then explained nearly every bad second:

| what happened in that second | its ack p99, ms |
| --- | --- |
| nothing | 19 to 25 |
| a checkpoint | 23 to 28 |
| the nodes collected, every 3.6 s | 50 to 64, and once 231 |
| the load process collected | 58 to 262 |

A collection is only 30 ms of marking. But the cores are 80% busy without it, so the queue that it leaves takes long to empty.

| tried, in runs of 11 s | ack p99 of each run, ms |
| --- | --- |
| Go's own pacing. Goroutines that allocate were drafted for 3 to 19 ms of the marking. | 165; and 169, 75, 59 in runs of 14 s |
| Starting each collection early (kept). That fell to about 1 ms. | 54, 56 |
| Stopping the world to mark, for 14 to 18 ms. Dropped: no better, and the pause grows with the connections. | 55 |
| Three scheduler slots on two cores. Dropped. | 91 |

## Conclusion

**The goals of 15 ms and 110 µs are missed, and the full run's p99 did not improve.** In turn with `e5b2282`, the release (`84f4629`) had a p99 of 108, 78 and 72 ms,
against 84, 68 and 66. Its best seconds had 20 to 33 ms, against 29 to 39. It settled 326k, 336k and 298k notes/s in `versus.json`, against 293k, 323k and 311k.

So the gains above, from runs of 10 s, did not carry over to the release in runs of 30 s. We did not find out why. The release also has
admission, retail money and more transitions, and its bad seconds grow more frequent late in a run. The cores also waited longer for the host
in its turns: 61, 42 and 13 s, against 23, 2 and 2 s in turns under half as long.

The larger heap has a price. `hot-desk.json` now takes about 1,115 MiB a node, over its target, where earlier runs took 945.

Searching recent spent ids from their end halved that step in a benchmark of its own, from 33-37 to 17-19 ms for 60,000 ids. It was not timed alone in a network.

**The roofline** is about 15 µs a note for each node, estimated from unit costs on the host's fast state: 4.8 for notes in full batches, 3.3 for
clients' frames, 2.8 for 400 rounds a second, 2.1 for desks' and wallets' signatures, 1.0 for filing and 0.6 for handshakes. The same build costs about a quarter more in the slow state.
A node spends 38 to 40 there, so it is **about twice the roofline, and no nearer than before**. What this work saved went into sending ahead, and into transitions:
desks now make 4,600 a second, to cut a payment's wait. In a profile, system calls are a fifth of a node's CPU, signatures a seventh, and nothing else is over a tenth.

Wrong guesses: that huge pages would cut the CPU by a sixth, as they did for the loop alone (the whole second row gave about 6%); and that checkpoints made the bad seconds.

What is left to try:

1. Frames outside the collected heap. They are a quarter of a node's 170 MB of garbage a second, and nothing else is over 7%. Notes point into them, so each needs a count of its users.
2. Fewer transitions at the same wait for a payment. Each costs every node a signature, a vote, a certificate and a commit.
3. Fewer live objects. A node has about 100,000, for its connections and for 5,000 lanes, and marking them is bound by cache misses.
4. Check a backlog's ids without reading the bodies on every follower.

## What a collection sets off

The late bad seconds had a plain cause. The load process made 780 MB of garbage a second, so it outran its warm memory, and collected at 28 s.
That is fixed, and is no gain of the product. What remained were the seconds in which the nodes collect, every 3.6 s, with a p99 of 50 to 185 ms against 20 to 25.

A collection takes about 55 ms of CPU: 30 to mark, and by a profile 10 for write barriers and 14 to sweep. A node has a third of a core to spare, so it is
saturated for over 100 ms. Two things then made that worse. Clients took 25 ms for late, so they pinged, hedged and moved their chains, all at once.
And transitions, which are 29% of a node's work, came no less often.

All runs here are single ones, on a machine of their own, with the same load process. Times are in ms. Each row of this table adds to the one before.

| `peak.json`, 18 s | ack p50, p99 | worst 5 s | CPU, µs a note | transitions a second | answers "in doubt" |
| --- | --- | --- | --- | --- | --- |
| before | 10.8, 69 | 114 | 196 | 4,650 | 68 |
| the least patience is 50 ms, not 25 (kept) | 10.1, 58 | 78 | 194 | 4,700 | 1 |
| a queue spaces payments up to 12 ms apart (kept) | 8.8, 31 | 39 | 191 | 3,850 | 0 |
| clients' and peers' sockets are polled every 1 ms (dropped) | 9.2, 35 | 49 | 194 | 3,800 | 0 |
| operators take turns to collect (dropped) | 8.6, 36 | 45 | 190 | 3,900 | 1 |

One run's p99 moves by a third or more, so only the two kept changes together are clearly outside the noise. The patience has a price: in `TestHedging`
the worst note at a frozen operator took 57 ms at 25, 100 ms at 45, and 122 ms at 60.

| also tried, each beside a run without it | result |
| --- | --- |
| A least patience of 60 or 150 ms | p99 40 and 77, against 66. |
| Stopping the world to mark, for 14 to 18 ms | p99 51, against 50. The CPU is needed all the same. Dropped for the fourth time. |
| Payments always 10 ms apart | p99 41, against 51. Dropped for the rule above, which spares a prompt network. |
| Spacing by the whole queue, with no level part | p99 54, against 50. |
| Rounds 4 ms apart; sending ahead every 2.5 ms | p99 46 and 56, against 51, and the same CPU. |
| A variable-time table for signatures, on the library's points | 27 µs a check, against 21. Those additions lack the vector code of its own table. |

### A desk's cost, and a backlog

| change | by itself |
| --- | --- |
| HPKE's keys are derived without allocating | Sealing allocates 2.4 KB, not 11.2, and opening 6.3, not 12.6. The times in a benchmark were within the noise. |
| Opening leaves a third of the cores free, in larger chunks | Not timed alone. With the row above and the load process's fix, the drain rose from 110,000 to 121,000/s, and the worst 5 s fell from 154 to 70 ms, with a shorter backlog. |
| Go's limit is what Pebble leaves of 980 MiB | The largest node had 987 MiB, against 1,047 and 1,090. Pebble and the program held 160 MiB and more, not 80. |
| Transitions of at most 2,048 notes (dropped) | A drain of 139,000/s and a worst 5 s of 86 ms, against 132,000 and 105: too close to tell. |
| The next page is opened while the last is judged (dropped) | 127,600/s, against 127,200. |
| That, and a page's hashes are checked on several cores (dropped) | 132,000/s on another machine, and never timed beside a run without it. The fetch then waited half its time for the opening. |

Those runs had backlogs of 1.5 or 2 million notes. Others' worst 5 s was 70 to 105 ms in all of them.

The only full runs of the kept changes met a crowded host, whose cores waited 457 s for it, against 2 to 55 s in the runs above.
`peak.json` had a p99 of 631 ms, `peak-two-lost.json` 940, and the drain was 74,000/s, with no violation. They show nothing of the changes, either way.

### Conclusion

**15 ms and 110 µs are still missed, and so are the backlog's 150,000/s and 50 ms.** A node spends 38 µs on a note, against a roofline of 15.
Of its two cores, the loop takes 25%, peers' frames 22% (signatures are 13% in all), replies 8%, clients' frames 7%, and writes to peers 5%.
No setting moved the CPU by more than 3%: what is saved goes into smaller batches. At 5,000 notes/s a node still takes a whole core, with a p99 of 10 ms.

Wrong guesses: that nodes which collect at the same moment were the cause; that sockets read late were; and that a table of our own would beat the library's.

## The final runs

`00f94b9` in turn with `e5b2282`, whole files, on a clean 32-core machine. The cores waited 3, 23 and 3 s for the host in the three rounds, and 5, 320 and 6 s in the release's.
Every note was acknowledged, with no violation. Times are in ms.

| workload | figure | `00f94b9` | `e5b2282` |
| --- | --- | --- | --- |
| `peak` | ack p50 | 8.2, 11.4, 9.1 | 12.7, 27.4, 13.5 |
| | ack p99 | 28, 51, 34 | 61, 111, 68 |
| | the load process's lag in sending, p99 | 2.3, 2.8, 2.3 | 5.3, 15.5, 5.7 |
| | CPU, µs a note | 190, 189, 193 | 190, 177, 190 |
| | largest node, MiB | 954, 942, 952 | 746, 741, 750 |
| `peak-two-lost` | worst window | 77, 68, 77 | 120, 224, 132 |
| | longest stall | 140, 116, 114 | 243, 356, 180 |
| | settle p99 | 344, 371, 388 | 401, 691, 415 |
| `hot-desk` | drain, thousand notes/s | 121, 123, 121 | 120, 88, 114 |
| | worst window | 162, 97, 96 | 128, 219, 124 |
| | largest node, MiB | 987, 983, 984 | 955, 928, 937 |
| `versus` | thousand settled/s | 307, 329, 360 | 312, 276, 311 |
| | ack p99 | 1,179, 945, 858 | 688, 501, 682 |
| NATS, fast and atomic | thousand settled/s | 99 and 109; 115 and 110; 104 and 99 | |
| | `versus` over the faster | 2.81, 2.85, 3.45 | |

Each release ran its own load process, because `bench --program` cannot start the old nodes. So part of the gain in latency is the load process's.
The product's own part is [the table above](#what-a-collection-sets-off), from 69 to 31 ms with one load process, in single runs.
