# The data path: workers on a tick, and a heap that is ready

This entry has the roofline, the node's sockets and memory, and what still binds. The other steps have entries of their own:
[segments](segments.md), [transitions](cheap-transitions.md), [credits](credits.md), [windows](windows.md), [the tick](placement-by-load.md) and [collections](collections.md).

## The problem

At `b39d9fb`, five nodes of 2 cores held under 20,000 notes/s within a p99 of 50 ms while two failed, though they could save three
times that. So the number was set by the tail, and not by the cost of a note. A profile was flat: no function had over 6%.

Runs here are of `peak.json`'s traffic with opaque notes, on 32 virtual AMD EPYC cores. "Three" means that two operators were down throughout.
Unless a table says otherwise, each is one run of 12 to 20 s, while other work ran on other cores and on the same disk. Equal runs differed
by a half in their p99, so read small differences as none.

## The roofline

A throwaway node with real TLS, fsync and every signature check, but no recovery, roots or admission, shows the floor on this machine.

| five nodes | cores a node | ack p50 | ack p99 |
| --- | --- | --- | --- |
| That floor, at 40,000/s | 0.75 | 5.5 ms | 11 ms |
| That floor, at 100,000/s | 1.35 | 8.8 ms | 18.5 ms |
| `b39d9fb`, at 40,000/s | 1.6 | 11 to 13 ms | 81 to 85 ms |
| Now, at 40,000/s, between collections | about 1.4 | 10 to 13 ms | 19 to 30 ms |

So the node is about half way in latency, and still takes nearly twice the floor's CPU. At 60,000/s with two failing (`bdd222f`, three runs) its CPU goes to:

| | share | can it shrink? |
| --- | --- | --- |
| The loop: lanes, mailboxes, chains, rounds | 29% | By perhaps half, with no objects for messages and fewer cache misses |
| Writing replies to clients | 15% | Hardly. Three quarters is the kernel's, about 11 µs for each write. |
| Signatures | 13% | Only with fewer transitions, or fewer polls under new keys |
| Reading sockets, and TLS | about 9% | Hardly |
| Allocation, within the rows above | 6% | By most |
| Handshakes | 3% | By resumption |

With three nodes left, each serves a third of the clients. At 100,000/s their sockets alone would take 0.7 of its 2 cores.

## What the tail was made of

| cause | how we knew | guessed? |
| --- | --- | --- |
| **The first touch of memory.** The host backs a fresh page only when it is touched, at about 5 ms a MiB, and a huge page cannot be interrupted. The node grew its heap just when it became busy. | `perf` had 17% of two cores in clearing pages, in the first 15 s. | No. We first blamed the disk, but a run on tmpfs had the same tail (90 against 81 ms). |
| **Waiting for Go's scheduler.** A note passed through a dozen goroutines. The links' writers waited 3 ms at their p99, and up to 15. | A trace | Partly |
| **A status that counted ids** held the loop for 11 ms each second. | The same trace | No |
| **Collections.** These are left: see below. | Each slow second had one, and no other did. | Yes, but not their size |

## Each step's gain

| step | traffic | before | after |
| --- | --- | --- | --- |
| Workers read the sockets on a tick, check, and write the replies | 40,000/s | 201 µs a note; p99 81, 85 ms | 191 µs; p99 127 ms, all in the heap's growth |
| The heap is taken at the start (`d64843d`) | 40,000/s | 191 µs; p99 127 ms | 177, 185 µs; p99 41, 69 ms |
| Workers write to the peers too (with the first row, `b682c5d`) | | Two hops less for each note | Not timed apart |
| Segments | 60,000/s | p99 182 ms | 61 ms |
| A tick of 2 ms and rounds of 4, when busy | 50,000/s | 153 µs; p99 85 ms | 142 µs; p99 60 ms |
| No object for a note in lanes and receipts, and slabs in decoding (`bdd222f`) | | | Not timed apart |

The sockets and the objects together gained under the seventh that we had set as a test. The reason is in the table of shares:
handing work between goroutines cost latency, but little CPU, and what is left is the kernel, signatures and cache misses.

Two parts of the plan were not built. Each direction between two nodes still has a connection of its own: sharing one saves only bare TCP
acknowledgments, under 1% by estimate, and needs a rule for crossed dials. And a block is still encoded for each peer, and again for the log,
which is about 4% together.

## What failed

| trial | traffic | result |
| --- | --- | --- |
| Go's own heap sizing, with no touching ahead | 40,000/s | A collection each second, and a p99 of 122 ms |
| More processors than cores, so that the kernel schedules | Three, 45,000/s, three runs | 3% more CPU, and the same tail. On the old path it was worse: 125 against 81 ms. |
| A thread of its own for the loop, the syncer and each worker (`73a1288`) | Three, 50,000/s | p50 17 → 26 ms; p99 92 → 207 ms |
| The same, with all other threads at a low priority | The same | p50 24 ms; p99 127 ms |
| Passes of 8 sockets, so that replies overtake new work (`e6ba66d`) | The same | No gain |
| The syncer gives up its processor at once (`e6ba66d`). A busy node's cores stand idle for 13% of the time, most likely while Go finds out that the syncer waits. | Three, 55,000/s, three runs | p50 14 to 16 → 20 to 24 ms, leaving out one run on a starved host. It then waits for a processor after every sync. |
| One call to write and sync (`79d9817`) | Three, 45,000/s, three runs | No gain |
| Collections that stop the world | Three, 50,000/s | The same peaks |
| Polls wait while a worker is late (`79d9817`) | Three, 45,000/s, three runs | The p99 of a collection's second fell from 72 to 62 ms on average, within the noise |
| Transitions 10 ms apart, and not 4 (`79d9817`) | The same | 3% less CPU, and the same peaks |
| A build guided by a profile | The same | No gain |

## What bound at `5f6c35d`

**The collector.** With three nodes at 45,000/s, a second without a collection has a p99 of 25 to 33 ms, and one with a collection 45 to 120.
A node makes about 150 MB of garbage a second, so that is every fourth second. Each collection costs about 80 ms of CPU: 35 to mark 200,000
objects, 13 in write barriers, and 32 to sweep. A node that is three quarters busy has no room for that, and a note meets the backlog
at each of its steps. With two operators down, no node can be left out of a majority meanwhile.

A third of those objects belong to clients' connections, and a quarter of the garbage is the frames themselves. The next step is
to keep frames in memory that is used again, outside Go's heap, and to leave messages as bytes. Tuning the scheduler will not do it, as the table shows.

**Returning operators** come second. The three that stayed serve their catch-up, which doubles the median for several seconds.

[Collections](collections.md) has what was done about them afterwards.

## The runs of `5f6c35d`

`f15e9c5` and `5f6c35d` in turn, three times, with one load program. Times are in ms. Every note was acknowledged, with no violation.

| | `f15e9c5` | `5f6c35d` |
| --- | --- | --- |
| `peak`: p99 | 293, 101, 52 | 50, 32, 36 |
| `peak`: µs a note | 208, 196, 194 | 174, 168, 170 |
| `peak-two-lost`: worst window | 261, 234, 121 | 62, 62, 89 |
| `peak-two-lost`: stall | 545, 348, 308 | 121, 124, 163 |
| `versus`: thousands a second | 378, 364, 388 | 338, 351, 330 |
| `versus`: p50 | 52, 43, 54 | 115, 88, 87 |

`versus` lost a tenth, with its nodes a little less busy. It has not been profiled. Credits and windows are the first suspects.
