# What a peak need not do

**The problem.** On separate machines a node's cores are full at 40,000 payments a second, and the last peak of `real-day-short` is worse than the first.
These are shares of three nodes' CPU profiles in a whole run of `6949f1cd`, with three loops a node and 500,000 wallets.

| | first peak, five up | last peak |
| --- | --- | --- |
| Marking garbage, and write barriers | 6.8% | 14.1% |
| Pebble's seeks | 5.2% | 5.6% |
| The archive's pass, on the loops and beside them | 2.3% | 4.8% |
| Compactions and checkpoints | 2.2% | 3.2% |

A collection took 650 ms of two cores. It visited 2.6 million objects, of which 380,000 were wallets' resting records and 990,000 were tokens.
The rest of a loop's profile is flat: nothing else has 2% by itself.

## What was changed

| change | why | gain by itself |
| --- | --- | --- |
| Each loop has a whole layer, log and cache | Three loops shared what one had, so each made a checkpoint every 1.5 s, and had 16 MiB of cache. | In one loop's slice of the day, compactions and checkpoints fell from 5.7% to 3.2%. |
| Resting chains keep only briefs, in pages | A record is 1.1 KB, of which 0.85 is a proof that a fetch does not need. 65,000 fitted, of a loop's 83,000 wallets, or 330,000 in `real-day`. Now 310,000 do, and a start fills them. | See below |
| A pass waits out a peak | Nobody waits for it. | Nearly all of its share, which is spent after the peak |
| The packs before a pass are read at 16 MiB/s, for at most a sixteenth of a window | Each loop read 16 packs at once: 512 MiB of garbage, and a core for a second. | Not timed by itself |
| A shard's heir asks its source before it surveys | See below | 16.8 GB of a node's 40 GB of garbage, in the 73 s around the start of the last peak |
| 2 GiB for each of three or more loops | With 1.2 GB live, a heap of 2.3 GB has 1.1 GB for garbage. One of 4.6 has 3.4. | By count, a third as many collections. [An earlier run](real-day-whole.md) saw 12% become 4%. |

The slice is three operators with one loop each and a third of a node's budget, at 6,000 thin payments a second for 80,000 wallets, on five shared cores. It was profiled from second 150 to 200.

**The survey.** A shard that was moved for its load made its heir read and decode every pack that the heir's store did not list. A node's loops share its archive, so that was two thirds of all.
It took 3.5 minutes, and would grow for good. Now a store that never had the shard copies from the source. A survey is still made for a shard that comes back, or by a store that began its start empty or old. Those wait out a peak.

## What a peak is

| rule | finding |
| --- | --- |
| Cores or a loop over 40% busy, for at most three windows | At 10,000 a second the loops were already 45% busy, since a node spends spare time on smaller batches. The quiet middle would have used up the allowance. |
| **That, and a load a quarter above the mean of the last three windows** | Chosen. A load that lasts is the usual one after about five windows, or ten minutes. |

The load is the work that placement counts. The cost: history stays in the store for as much longer as the peak lasts, and the next pass is heavier.

## The second run

The first 150 s of the day ran again with those changes, and others. Collecting fell under 2% of a node, and the live heap from 1.1 GB to 0.7. With all five up the network was stable.
With two lost it was overloaded although each machine had an idle core: **one loop of the eighteen was full,** on a slow machine, and every write waits for it.

Pebble's lookups were then the largest cost, at 8.6% of a node and 11% of its loops. One takes 20 to 25 µs with cold caches and one level, and about 57 in a running node.

| finding | change |
| --- | --- |
| **Briefs alone were a wrong guess.** They moved the lookups from fetches to writes and key-only visits, which need the proof. The slice's seeks rose from 2.4% to 2.8%. | A second shelf keeps whole records, for a quarter as many wallets. Each shelf has a sixteenth of a loop's memory. |
| Each write, and each visit of a pass, added a copy to a shelf, and pushed another wallet out. | A state takes its last one's slot if it fits. |
| A worker read ahead for calls that it only passed to a sibling, and nobody did at the sibling. | It reads only in its loop's shards, and for forwarded calls too. |
| Reading ahead cost 2% more CPU on loops that were 50 to 70% busy, and saved no time. | It begins at 70%. |
| One hint in eight was lost to another chain's. | Four share a word. |
| A body's seek read a block of the next file in each level. | Its iterator is bounded. In a test with three levels that took 27 µs, against 28 to 48. |
| A pass began 105 s into the peak, since the wages had raised the usual load. | The mean is over three windows. |
| Each answer to a fetch's barrier looked its chain up twice. | An empty one looks up nothing. |

## BBR's stops

Where a system's congestion control is BBR, a connection whose round trip has not been at its least for 10 s sends four packets a round for 200 ms.
With two operators lost, every commit waits for every link. These are the delays of a bare stream of 8 MB a second over a round trip of 16 ms,
in ms, as p99 and longest in 30 s:

| packets lost | BBR | Cubic | BBR, begun anew every 7 s |
| --- | --- | --- | --- |
| none | 15, 220 | longest 32 | 13, 20 |
| 0.01% | 23, 227 | p99 853 | 15, 32 |
| 0.5% | 195, 240 | | 37, 58 |
| 2% | 216, 257 | | 52, 66 and 448, 503 in two runs |

So a link between operators begins BBR anew, unless it has a backlog or loses over one packet in 200. Desks' and tellers' connections still stop.
What this gains in a whole network has not been measured.

## Tried, and not kept

| | finding |
| --- | --- |
| Making the heap's huge pages whole every 10 s | Three operators in one run had 90%, 72% and none of their heaps in huge pages. Their loops took 15.6, 15.6 and 17.1 s. |
| Blocks of 4 KiB, and an index of one level | A tenth off a lookup. The index of a large store would no longer fit the cache. |
| Pebble's own `Get` | No quicker than an iterator that is kept. |
