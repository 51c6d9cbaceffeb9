# The peak with two operators lost

**Problem.** The worst window of `peak-two-lost.json` had risen from 46 to 74 ms to [115 to 155](tellers-at-size.md), always in the 27th second. The goal is 50.

Whole runs are from a quiet machine with 32 virtual cores. Profiles are from four shared cores, at a quarter of the traffic and with the tick four times as long, so that batches keep their size.

## The regression was the load's own collector

We suspected the catalog, advices to cold mailboxes, and clients that went back too soon. A build that printed each second's CPU, collections and longest turn for every process cleared all three.
No node had a turn over 14 ms. But in six runs of six the load process collected its garbage in that second, and its own lag rose from 3 ms to 51 to 123.

It sets 16 KiB a note aside so as never to do that. With tellers it makes 21 KB, which used the whole up after 26 s. The operators' return at 24 s was a coincidence.
[The same had happened before](speed.md#what-a-collection-sets-off), so a run's results now say when it does. The allowance is 24 KiB. **That is no gain of the product.**

The first second's spares were a wrong guess too: clients dial those before the clock starts. That second had a p99 of 41 to 58 ms, or 87 to 96 in the three runs in which the load itself began 20 ms late.
A cold node adds about a tenth to its CPU for 0.4 s, until it has each desk's table for signatures.

## Why a collection hurt

Marking takes about 30 ms of CPU, at a quarter of the cores. A node with a fifth to spare should hardly notice, yet a second with a collection had a p99 of 50 to 60 ms against 25 to 35.
And [four trials](speed.md) had found that stopping the world was no worse.

That is because the world did stop. When one of Go's processors has nothing to do, it marks until a goroutine or a file is ready, and it never looks at its timers.
A busy node's workers wait only for their tick, which is a timer. So both processors marked until the runtime took them back, 10 ms later.
During a collection a timer of the kernel's now beats twice a millisecond. It is a file, so the markers see it.

| a small program on two cores, 15 collections each | a timer's worst delay, median | highest |
| --- | --- | --- |
| A collection | 10.7 ms | 17.4 ms |
| With the beat | 4.4 ms | 9.5 ms |
| No collection, on that busy machine | 4.5 ms | 7.7 ms |

In a real node at 17,000 notes a second, with the beat in every other collection, a timer of 1 ms took at worst 1 to 3 ms with it, and 3 to 6 without.
Only a collection that the node starts has the beat. So it now starts one out of turn if the heap would not last, and keeps further ahead of Go at low rates.

## The roofline

One of three nodes spends about 36 µs on each note offered, at 40,000 a second.

| part | share | the least that these formats allow, by estimate |
| --- | --- | --- |
| Clients' sockets: one read and one write, with TLS and coding | 22% | 13%, which is the kernel and AES |
| Signatures: transitions 9, polls 4, rounds 2 | 15% | 10%, with fewer transitions |
| Peers' sockets, with TLS and coding | 10% | 5% |
| Hashes of notes and trees | 5% | 5% |
| The log and the segments | 5% | 3% |
| Handshakes | 2% | 2% |
| The loop | 27% | 10%, with no cache misses |
| Go's scheduler and collector, and the rest | 14% | 2% |

So the floor is about 18 µs, or 110,000 notes a second on two full cores, and 80,000 with the slack that a tail needs. No step of the loop is over 1.5% of the node.
The loop would fill one core as the node fills four, so **loops by shard were not built**: they gain nothing up to there. A payday on more cores would need them.

## Each step by itself

| step | measure | before | after |
| --- | --- | --- | --- |
| A busy node rests between a laggard's pages | The median ack in the six seconds after the return, mean of each of three runs in turn | 38, 34, 30 ms | 26, 27, 29 ms |
| | Its price: seconds until the killed operator is level | 7.5 to 7.7 | 9.1 to 10.0 |
| The latest notes are in a ring, and not a map | Share of the node | 1.2% | 0.5 to 0.7% |
| Envelopes and confirmations grow in memory that is used again | Share of the garbage | 5.6% | 1.4% |
| A transition's ids are ranked by numbers | Sorting 8,192, on the loop | 2.4 ms | 1.0 ms |
| Segments and logs are removed a MiB at a time | The longest sync beside the removal of 32 MiB, where the file system tells the disk of free blocks | 8 to 11 ms | 1.2 to 2.2 ms |
| | The longest sync in each second of a desk's drain | 17 to 31 ms | 6 to 12 ms |

Tables are still removed whole, since the scrub would take a shortened one for damage.

## What failed

**A table for signatures that is looked up directly,** on another library's field arithmetic: 77 additions in place of 128, and none that reads a whole row.
With 73 keys in turn a check took 32 µs, against 34. The table misses the cache, and its additions lack vector code. [multiples.patch](multiples.patch) has it.

The rest ran on three nodes at 50,000 opaque notes a second for 14 s. The host withheld CPU throughout, which the load's own lag measures, so compare only runs with a like lag. Times are in ms, without the first 2 s.

| variant | lag: p50, p99 |
| --- | --- |
| As kept | 1.1: 15, 32. 5.5: 17, 257. 22: 163, 1,073. |
| Without the beat | 3.2: 27, 107. 4.0: 36, 142. 14: 103, 432. |
| Transitions 8 ms further apart, which a busy node now asks for | 1.1: 14, 39. 1.5: 14, 35. 2.8: 17, 135. |
| Reads do not wait out a collection | 1.5: 18, 62. 2.4: 23, 75. 3.5: 27, 86. |
| A tick of at most 1.5 ms | 2.2: 23, 65. 2.8: 24, 68. 3.3: 28, 81. |
| The syncer writes and syncs in one call, and gives up its processor for it | 2.6: 32, 87. 2.7: 30, 77. 13: 64, 165. |
| Peers' sockets are read at once, and not on the tick | 3.6: 30, 96. 4.4: 31, 152. |
| A third processor | 2.0: 23, 101. 3.2: 30, 148. 4.5: 45, 130. |

Only the wider spacing showed a gain. The other trials are too noisy to rule out a small one.

## Where it stands

These ran `88d86f8` with the counters, and with the rest between pages as it is now. That commit also has a longer tick and wider spacing of transitions on a busy node.
Every note was acknowledged, with no violation. Times are in ms.

| workload | worst window | longest stall | ack p50 |
| --- | --- | --- | --- |
| `peak-two-lost` | 80, not recorded, 50.2 | 138, 131, 142 | 23, not recorded, 21 |
| The same in turn, with spacing of at most 12 ms and the tick at its longest only from 80% busy | 95, 56, 75 | 150, 110, 137 | 22, 19, 17 |
| Opaque at 50,000 a second; the same with that variant, on a busier host | 75; 93 | 146; 210 | 22; 22 |
| Opaque at 130,000, on 4 cores a node, with 12 for the load | 180 | 224 | 39 |
| `hot-desk` for 30 s, which drained 89,000 a second | 57 | 89 | 17 |
| `pay-run`, on all cores | 1,495 | 937 | 157 |

`versus` settled 277,000 notes a second, and NATS 112,000. **The peak's stall meets its goal, and every other figure misses.** The variant was no better, and was not kept.

A window may have 2,000 notes over 50 ms. Most seconds now have a few hundred or none. What is left:

- **The return.** Its first second had 200 to 14,000. On each operator that stayed, writes to peers double. A lane's question also warms its first blocks at once, outside the pages' budget,
  and again when it is repeated. In a small run that cost nearly as much as the pages. Neither was changed. No run lasted until the returning operators were level under the full load.
- **The first quarter second** had 400 to 4,300, and the most when the load itself began over 20 ms late. Why it does is not traced.
- **At 130,000** a node makes 290 MB of garbage a second beside 260 that live, so in its 1 GiB it collects every second. More memory was not tried.
- **In `hot-desk`** the load's own lag rises from 1 ms to 6 to 15 while the desk opens its backlog, since they share one process. The drain was slower than the 107,000 before tellers, which is not traced.
- **`pay-run` is about twice as slow as before tellers.** Each payout is now two notes. The loop was 60% busy over the whole run, whose payday is two fifths of it, so it was most likely full then.

## With the longer tick

These are of `peak-two-lost`, in ms. The last three runs of 47dd3ee were in turn with 871c664's. In those marked *, the host withheld 26 s of CPU or more. All acknowledged every note.

| commit | worst window | longest stall | median ack |
| --- | --- | --- | --- |
| 871c664 | 1,854*, 55, 83* | 1,361*, 102, 150* | 96*, 15, 19* |
| 47dd3ee | 97*, 255, 83, 69, 74, 108* | 144*, 267, 150, 142, 125, 188* | 27*, 22, 23, 22, 22, 33* |

**It was still worse than 871c664.** A calm second's p99 was about 38 ms, against 20. The suspects were [the longer tick and the gathered payments](cheap-payments.md), which had not been timed on this workload. The 255 is not traced.

## The tick is held to 2 ms

The branch `try/tick-variants` has switches for each rule, and the script that ran them. "Old" is 871c664's tick, which is 1 ms at half busy and 4 ms from 80%. Payments gather for up to 20 ms unless a row says otherwise.
Times are in ms. "Withheld" is the seconds of CPU that the host kept back during a run and its set-up. No run that ended had a violation.

The host changed more between runs than the rules did. So the variants took turns of one second **inside one run,** with a fixed number of operators up. Each figure is the median of a variant's 8 to 10 seconds, and the CPU is their mean.
`wallets-two-lost` had 30,000 wallets, and `visits` 20,000 at 6,000 a second.

| run | withheld | tick | p50 | p99 | a node's cores |
| --- | --- | --- | --- | --- | --- |
| The peak, five up | 9 | 4 | 17.6 | 36 | 1.17 |
| | | old | 11.5 | 31 | 1.30 |
| | | **2** | 11.5 | 30 | 1.26 |
| | | 2, gathering for 12 | 12.1 | 26 | 1.31 |
| The peak, three up | 1 | 3 | 17.3 | 37 | 1.25 |
| | | **2** | 14.6 | 34 | 1.33 |
| | | 1.5 | 12.2 | 31 | 1.34 |
| | | 2, with rounds 1 ms closer | 13.0 | 33 | 1.34 |
| The peak, three up | 179 | 4 | 36.5 | 78 | 1.39 |
| | | old | 39.8 | 81 | 1.41 |
| | | **2** | 39.2 | 93 | 1.40 |
| | | 2, gathering for 12 | 40.4 | 83 | 1.42 |
| `wallets-two-lost`, three up | 121 | 4 | 94 | 249 | 1.58 |
| | | **2** | 101 | 277 | 1.61 |
| | | 2, gathering for 12 | 90 | 239 | 1.60 |
| `visits`, three up | 8 | 4 | 44 | 72 | 1.92 |
| | | **2** | 39 | 64 | 1.98 |
| | | 2, gathering for 12 | 39 | 60 | 1.99 |

**The tick was the median's whole rise.** Each millisecond of it costs an ack about three. The gathering is most likely the rest of the calm p99: 8 ms less took 4 off it, and in that run direct notes had a p99 of 27, and payments 40.

We chose 2 ms. It gives back 2 to 3% of the nodes' CPU on the wallets' workloads, where 4 ms had saved 4 to 8%. On a starved host it was slightly behind 4 ms, by less than the seconds' spread.
`versus` for 5 s saved 277,000 a second with either, in one starved pair, with a p99 of 1,444 at 2 ms and 801 at 4. A tick of 1.5 ms looked better still, but in one run only.

The gathering stays. A shorter one helps calm seconds, which already meet the goal, and costs CPU, which the bad seconds lack. With none, both the median and the p99 were worse:

| turns of 3 s, with 6 seconds for each variant | withheld | median p50 / p99 |
| --- | --- | --- |
| The peak, five up | 46 | 4: 20/44. Old: 15/35. Old, no gathering: 19/52. 1, gathering for 12: 14/39. |
| The peak, three up | 36 | 4: 26/56. Old: 20/43. Old, no gathering: 27/55. 1, gathering for 12: 23/58. |
| The peak, three up | 15 | 1: 21/47. Gathering for 12, with 2: 23/51; with 4, but sockets read each 1: 19/47; with 1 and closer rounds: 20/42. |
| `wallets-two-lost`, three up | 6 | 4: 66/193. Old: 70/161. Gathering for 12, with 2: 62/136; with 4, but sockets read each 1: 64/167. |

### Whole runs

| workload | variant | withheld | worst window | longest stall | median ack |
| --- | --- | --- | --- | --- | --- |
| `peak-two-lost` | 871c664 | 22 | 92 | 203 | 20 |
| | 4 | 21 | 71 | 158 | 22 |
| | old | 3 | 186 | 338 | 25 |
| | old, gathering for 12 | 8 | 82 | 146 | 21 |
| | old, with rests between pages four times as long | 1 | 58 | 105 | 17 |
| | **2** | 10 | 73 | 146 | 19 |
| The same, in turn | 871c664 | 396, 120, 113 | 21,482, 141, 133 | 2,892, 245, 350 | 643, 31, 30 |
| | **2, as kept** | 256, 95, 111 | 3,977, 148, 120 | 1,543, 242, 254 | 96, 36, 39 |
| `pay-run` | old | 67 | 4,138 | 908 | 260 |
| | **2** | 1 | 1,360 | 849 | 169 |
| `wallets-two-lost`, whole | old | 124 | 5,809 | 2,532 | 128 |

**The worst window still misses 50 ms, and these runs show no gain in it.** It was level with 871c664's, but the only runs in turn were starved. The longer rests had the quietest host, and would slow a return, so they were not kept.

Six more runs of mixed variants met a host that was far slower, and compare nothing. One did not end in 200 s. Three of the peak had 1,272, 130 and 78 s withheld: the first two left 864,483 and 4,541 notes unacknowledged, and the third had a worst window of 6,231.
`wallets-two-lost` left 17,362, with 433 s withheld. `visits` had a worst window of 4,519, with 194.

### What the worst windows are made of

- **The peak's follow the nodes' collections.** A node makes 170 MB of garbage a second beside 160 that live, and collects every 3 s. In the whole run with 2 ms and 10 s withheld, those nine seconds had a median p99 of 73, and the others 42.
  The freeze and the return each fell in such a second. No source of garbage but the frames' buffers is over a twentieth, in a small run. More memory was not tried.
- **`pay-run` is not the tick's doing.** In the payday the loop was 76 to 88% busy, with turns of up to 56 ms. A sync took 6 to 12 ms, and with 426 MB live a node collected up to twice a second.
- **`wallets-two-lost` fills its nodes.** From the return on, the busiest that stayed used 1.8 of its 2 cores, its loop was 68 to 80% busy, and with 360 MB live it collected in more than every other second. That run was starved, so the 702 ms is still not traced.
