# Runs on separate machines at `9247ad0`

Each node had a virtual machine of 8 cores, unless stated. Their network runs through tunnels in user space, with a round trip of about 3 ms, which take over a core of each.
Times are in ms, as the worst load process's and then the median one's. Each figure is one run. The checker found no violation in any, with a skew of 200 ms.
Every note was acknowledged, except in the thirty minutes. [placement-by-load.md](placement-by-load.md#what-it-holds-at-9247ad0) has the runs with many nodes.

## Thirty minutes, far apart: two operators never came back

`endurance.json` **failed**. It had its round trips of 20 to 90 ms, and four load machines. Unlike in earlier runs, [all its collections were made](placement-by-load.md#why-1000-nodes-collapsed): 1.7 million.

| target | result |
| --- | --- |
| Every note acknowledged | **60,485 of 19,590,000 were not.** |
| The wiped operator votes within 120 s | **340 s** |
| The usual latency within 10 s of a fault's end | **Never.** The p99 of 15 s was 89 just before, and at least 168 after the two were lost. |
| The last peak within 20% of the first | The first had a p99 of 324 to 602. In the last, **over 1% timed out.** |
| No "no majority" | The nodes' counters showed none. |

The operators that were killed and frozen at the second peak were still not level 17 minutes after their return, the last three without new notes. They lacked 3.8 and 1.9 million runs.
Their loops were full, and closed about one round a second. Profiles showed them comparing feeds' pages with chains in Pebble, and a healthy peer's loop full with serving those pages.

By reading, the cause is this. A page gives up its slot in the window after a second, though its chains are still being fetched. So a node that lacks many wallets' chains takes on a page for every shard and peer,
and looks each over four times a second. Only 128 chains are asked for at once, and the questions leave with the rounds. A page is dropped after 3 s, and is asked for again.
The shorter workloads have too few chains to show it. Those 128 also allow only about 2,000 chains a second at these distances, which most likely explains the wipe.

**The cure is `9e440f1`, and has no test of its own.** A page keeps a place in the window for each eight chains that it waits for, and 1,024 chains are asked for at once.
The two stuck nodes were stopped for two minutes, and started with it, during the drain. They had all their runs after 40 s, at about 200 rounds a second, and were ready after 100 and 140 s.
The two changes were not timed apart, no node was restarted without them for comparison, and the workload was not run again.

## Twenty minutes

`long-run.json`, on six networks side by side, under one load program. A node had 2 cores of a 4-core machine. A minute's p99 is the median of its six stretches of 10 s, for the worse of two load processes.

| nodes of | the first minute's p99 | the last minute's | whole run: p50; p99 |
| --- | --- | --- | --- |
| `9247ad0` | 76, 95, 163 | 470, 670, 632 | 33, 66, 43; 283, 430, 412 |
| `b39d9fb`, built at `f15e9c5` | 135, 118, 218 | 423, 926, 618 | 46, 55, 66; 352, 457, 441 |

The target of 20% is **missed** by both. But the two 6-core load machines were too few: they were 35 to 104 ms late in sending at p99, while the nodes used 1.2 to 1.4 cores.
The new nodes answered "not ready" 10,000 to 15,000 times in a run, and the old ones under 200 times. That was not traced.

So `9247ad0` ran once more, on 6-core machines, with six load machines that were at most 2 ms late. Its p50 was 20 and its p99 92, but the p99 still **grew fourfold**: from 40 in the first minute to 164 in the last.
The median went from 16 to 25. The one node that we watched collected garbage 8 times in its second minute, and about 20 times in each of its last four. So its live heap most likely grows. That was not traced either.

## Two operators lost

`peak-two-lost.json`, sealed, three times on the same machines. The targets are 50 and 150, and were **met once**.

| run | worst 5 s, p99 | longest stall | most cores that a node's host took |
| --- | --- | --- | --- |
| 1 | 271, 249 | 529 | 1.55 |
| 2 | 128, 123 | 248 | 0.91 |
| 3 | 49.7, 46 | 146 | 0.30 |

No machine was replaced: a trial just before had shown none starved.

## Eight cores against two

One node an operator, on the same five machines, pinned or not. Notes were opaque, polls and reconnects were in proportion, and each rate ran for 12 s after the one before.

| traffic | cores | thousand notes/s: p99 of the worst 5 s | held |
| --- | --- | --- | --- |
| `peak.json` | 2 | 20, the first: 229, 136. 30: 61, 56. 40: 84, 83. 50: 111, 92. 60: 265, 199. | 40,000 within 100 ms, and none within 50 |
| | 8 | 40, the first: 183, 117. 60: 50, 42. 80: 163, 137. 100: 333, 196. | 60,000 within 100 ms, and about within 50 |
| `pay-run.json` at a steady rate | 2 | 10: 129, 87. 15: 72, 59. 20: 100, 75. 25: 147, 134. 35: 599, 358. | 25,000 within 250 ms |
| | 8 | 15: 116, 81. 25: 200, 93. 35: 135, 119. 48: 400, 294. | 35,000 within 250 ms |

That is 1.5 and 1.4 times, so the target of 2.5 is **missed**. At the rates that it missed, the median 8-core node used about 3 cores, and its loop was 73 to 86% busy.

## One slow disk of ten

Two nodes an operator, and `peak.json` sealed for 30 s. The slow disk had 60 operations a second from the start, so its syncs took 199 ms. The target of twice the p99 is **met**.

| | ack p99 | worst 5 s | the median process's first second |
| --- | --- | --- | --- |
| No fault | 41, 32 | 76, 36 | 26 |
| One slow disk | 35, 27 | 97, 43 | 395 |

## Busy wallets at 40,000 notes a second

`busy-wallets-40k.json`. The targets are 100 ms in every window, and a settle p99 of 1.5 s. With several load processes, a shopper's payment counts as settled at its first desk.

| nodes an operator; load machines | worst 5 s, p99 | settle p99 | median loop |
| --- | --- | --- | --- |
| 1; 12 (`2cb3383`) | It saved about 12,500 a second, and **27% were not acknowledged.** | | 97% busy |
| 4; 12 | 601, 476 | 1,413, 1,039 | 84% |
| 8; 16, three times | 387, 80. 395, 66. 318, 75. | 670, 633 and 571 at worst | 51 to 55% |

With eight nodes, 15 of the 16 load processes met the target in every run. The one that **missed** it ran the busiest desk, and was itself 17 to 40 ms late in sending at p99.
