# The real day, whole

**The question.** Every run of `real-day-short` on separate machines has been [cut to about two minutes](where-the-time-goes-3.md). Which rate do real wallets get through all ten, with both peaks and an aged store?
Does an overload of half as much again end with its cause? Is anything lost when one operator, and then all five, lose power at the peak? Does `churn` meet its goal on machines with room?
One machine cannot say: the load alone needs over 60 cores, and only a machine's own power cut drops its unsynced writes.

**The answers.**

- **The whole day is carried at 20,000 payments a second,** with 308 of 8.4 million left in doubt. The target's times are missed even there.
- **At 40,000 it is overloaded once two operators are lost,** on hosts that withheld little. [The one cut run that passed](where-the-time-goes-3.md) had 200,000 wallets, and already turned some away at its end.
- **An overload ends 10 to 20 s after its cause.**
- **Power cuts lost nothing.** After the cut of all five, half the shards took a minute to vote.
- **`churn` misses its goal by a tenth.**
- The checker found no loss and no wrong answer in any of the six runs, with 143 million notes in all.

## How it was measured

As [before](where-the-time-goes-3.md#how-it-was-measured): two machines of 8 cores an operator, 5 to 25 ms apart, with 16 for the wallets and desks and two for the tellers. It took 299 core-hours.
The days and the overload ran `8f2b6c68`. The power cuts and `churn` ran it with the fixes up to `21c3bdc9`. Each is one run, and the sixth release did not run on these machines.
Times are of one payment in 32, in ms, as a p50 and a p99. One that was turned away is infinitely slow.

**The tunnels take 1.1 to 1.5 cores of each node's 8,** and more in the kernel. Earlier tables counted only one of their two processes, at 0.7.

## The day

Both peaks had the rate in the first column. All else was `real-day-short`, with its 500,000 wallets. "Withheld" is the most cores that a host took from one survivor while two operators were lost, in the first peak and the last.

| peak | withheld | offered | acknowledged | refused; in doubt | notes checked |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 0.9; 1.3 | 13,192,188 | 91.2% | 9,836; 1,150,505 | 41.9 million |
| 30,000, with `memory_mib = 6144` | 1.1; 3.3 | 10,793,603 | 95.8% | 862; 447,881 | 38.8 million |
| 20,000 | 2.8; 1.6 | 8,395,033 | 99.996% | 0; 308 | 31.9 million |

| until the shop has a purchase | at 40,000 | at 30,000 | at 20,000 |
| --- | --- | --- | --- |
| 20 to 40 s, with all five | about 305; 670 to 760 | 327; 904 | 208; 5,312 |
| 55 to 70 s, with two lost | 984 to 1,368; never | 356; 711 | 610; 1,974 |
| 70 to 90 s | 3,659; never | 688; 1,718 | 269; 627 |
| 90 to 100 s, as they return | 4,415; never, until 120 s | 1,169; 3,846 | 350; 812 |
| The quiet middle, at 10,000 | 182; 585 | 171; 418 | 188; 346 |
| 500 to 520 s, with all five | about 900; 6,700 to 8,800 | 262; 6,125 | 221; 1,140 |
| 535 to 550 s, with two lost | 7,507; never | 3,543; never | 323; 1,682 |
| 550 to 570 s | 4,492; never | 2,569; never | 321; 865 |

Over the whole run at 20,000, the median load machine had a receipt in 44; 410, a verdict in 144; 984, a purchase in 229; 1,440 and settling in 356; 1,516. Its worst 5 s had an ack p99 of 6.6 s.
The worst load machine's p99s were 4.6 to 7.1 s. The slowest seconds were in the first 40, with all five up, while the hosts took 3.5 and 4.1 cores of operator 0's two machines. Whether that or a starved load machine made them slow was not traced.
Starved hosts also explain the last peak at 30,000, whose first peak was carried. They do not explain 40,000.

**The last peak is much worse than the first at 40,000.** With all five up, a node's process used about 4.1 cores in it, against 3.3. Part of that is the garbage collector.

## What was tried on the running nodes

| | result |
| --- | --- |
| `memory_mib = 6144`, for the default 3,072 | A node has about 1 GB live at a peak. Collecting took 11 to 13% of four nodes' profiles in an overload and in the last peak at 40,000, and 3 to 5% with the larger heap at 30,000, at much the same CPU. The rates differ, and no time was shown to gain. The default stays, and the manual advises the setting. |
| Huge pages again | Go's scavenger had split over half of each heap's huge pages within five minutes. `MADV_COLLAPSE` on five nodes of ten changed their user time by −2%, against no change for the others, which is noise. On one it took 9.7 s. Not kept. |

The rest of the profile is flat. No function outside the kernel, the collector and the key exchange has 4% by itself.

## An overload

With two operators lost from 10 s, the rate went from 25,000 to 60,000 for 30 s, and back. It had 200,000 wallets. 89.5% of its 4.0 million payments were acknowledged.
From 10 s after the surge under 1% of purchases were turned away. From 20 s after it they took 337; 830, against 382; 1,052 before it. From 40 s after it they rose again, to 953; 2,741. That was not traced; a host withheld 2.5 cores of one survivor throughout.

## Power cuts

At 40,000 a second, both machines of one operator lost power at 14 s, and started again at 22. All ten lost it at 50 s, and started at 53. Each node had three loops, lost its unsynced writes and its write counter, and had no durable counter. The rate fell to 10,000 at 60 s.

- **Nothing that was acknowledged was missing,** in 11.0 million notes. The checker's one finding is the outage itself: nothing was saved for 8.6 s.
- The first cut turned away under 1% of purchases. Their median rose from 362 ms to between 527 and 936.
- **After the second, each operator's first node voted in 6 or 7 s, and its second in 64 to 77.** Most purchases failed for 45 s, and one mailbox or chain saved nothing for 137 s.
  The second node whose log I read waited 12 s for operator 2's answer, and then caught up shard by shard under the load. Why all five second nodes were the slow ones was not traced.

## `churn`

It ran whole, with 40 nodes on each of 25 machines and six for the load, and no distance between operators. All 4.8 million notes were acknowledged, with no violation.
The load machines' ack p99s were 246 to 278 ms, against a goal of 250, and their medians 49 to 57. The worst 5 s had 1.6 s. The hosts withheld about 0.9 cores of the median machine, and up to 3.7.
[With 50 nodes a machine](churn-at-size.md) the p99 was 2 s.

## What is left

1. A survivor needs about a fifth less CPU a payment before 40,000 has any slack on these machines.
2. A refusal still costs nearly what service does. In an overload a survivor handles 100,000 packets a second, where it handled 45,000.
3. A starved node keeps its shards.
4. After a power cut of all, shards that have resumed take the load while the others still compare their copies.
