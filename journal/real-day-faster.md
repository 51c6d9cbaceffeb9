# The real day, at 40,000 a second

**The question.** [The whole day](real-day-whole.md) gave way at 40,000 payments a second, where a cut run had not. What does the whole day have that the cut run lacked, on the code with the first tier's fixes?
Does each change that follows move that rate? One machine cannot say: the load alone needs over 60 cores.

**The answers.**

- **The whole day is now carried at 40,000 a second,** in both of two runs. The second left 33 of 13.2 million payments in doubt. At the start, 18% got no receipt.
- **The target's times are missed,** by about twice with two operators lost, and by far more in the worst 5 s.
- **The cut run had lacked wallets and age.** With them, the loops missed their caches, the archive's pass fell in the peak, and the collector took an eighth of a node. One loop then filled, and each lag bought pings, second copies and repeats.
- **It needs six healthy machines.** One survivor that ran at under half its speed overloaded the network at 30,000.
- **`churn` meets its goal.**

## How it was measured

As [before](where-the-time-goes-2.md#how-it-was-measured): two machines of 8 cores an operator, 5 to 25 ms apart. The wallets and desks had 16 machines in runs A and K and 22 in the others, and the tellers two. It took about 530 core-hours.

- **From run D on, I chose which machines to lose.** While the wallets were being funded, I read how much each host withheld, and gave the two worst pairs the places of the operators that fail. Runs B and C had no such choice.
- Each figure is from one run, on hosts that change by the minute. So these runs cannot say what each change gains by itself, except for the knobs below. Release 0.7 did not run on these machines.
- Receipts and verdicts are timed on one clock. A purchase's time spans two, and by the end of run F those were up to 177 ms apart. Its busiest shop's was about 60 ms ahead of the mean.

## Every run

| run | program | offered | acknowledged | what it showed | checked |
| --- | --- | --- | --- | --- | --- |
| A | 6949f1cd | The whole day | 82%, at the ten load machines that finished | Overloaded after 25 s with all five up. A survivor then called itself "not ready" for 90 s. | No. Eighteen audits shared one token, and I stopped them after 8 minutes. |
| B | 315892c2 | Its first 150 s | 92% | Steady with five, and overloaded from the freeze. One loop of one node was 96% busy. | No violation in 22.7 million notes |
| C | 43a3d6c1 | The same, at 30,000 | About a third, with two lost | One survivor's machine was 2.2 times slower, with nothing reported as withheld. | No |
| D | cf6af824, with 4 loops | The first 150 s | Not counted | Carried through the kill, the freeze and the return. | No |
| E | 3c7aee71, with 4 loops | The whole day | All but 4,318 of 13,191,752 | Nearly all of those met the absent desks' return, at a quarter of the peak. | No violation in 44.2 million notes |
| G | d245f72c | 60,000 for 30 s, between stretches of 40,000, with two lost | 96% | [Below](#an-overload) | No violation in 25.8 million notes |
| F | 64d1068c | The whole day | **All but 33** | The tables below are of this run. | No violation in 44.2 million notes, [with the clocks' measured skew](#the-clocks) |

The changes between the runs are in [after-the-peak](after-the-peak.md), [lag-feeds-itself](lag-feeds-itself.md), [pace-of-desks](pace-of-desks.md) and [returns-at-a-peak](returns-at-a-peak.md).

## The clocks

I first checked run F with `--skew 100ms`, and got 29 violations. The ten that it printed were roots that went back, between reads that were 101 to 116 ms apart.
The machines had been up for an hour, so I measured their clocks against each other: they were up to 177 ms apart. With `--skew 180ms` the same record has no violation.
So this run cannot show a root that goes back within 180 ms. Runs B, E and G passed with 100.

## The time taken, beside the limit

| with two operators lost | run A | run F | the limit | times the limit |
| --- | --- | --- | --- | --- |
| Payments a second, through the whole day | Overloaded | 40,000 | 130,000 | 3.3 |
| An operator's CPU for a payment, in the last peak | | 205 µs | 123 µs | 1.7 |
| A typical receipt, in the first peak | 2.0 s | 93 ms | 29 ms | 3.2 |
| A typical verdict | 3.2 s | 256 ms | 58 ms | 4.4 |
| Until the shop has typically committed | | 401 ms | 83 ms | 4.8 |
| Until a root has typically settled it | | 730 ms | 108 ms | 6.8 |

The limits are counted [as before](where-the-time-goes-3.md#the-time-taken-beside-the-limit), from 30 s of three survivors' profiles. Opening visits takes 19 µs, system calls 31, and the loops 73.
It leaves out the tunnels, which take about 1.7 cores of each machine's 8.

| a purchase's hop, from 55 to 90 s, in ms | half | 90% | 99% |
| --- | --- | --- | --- |
| The order is sent | 10 | 48 | 89 |
| Receipt | 70 | 98 | 142 |
| The teller has committed, after it signed | 66 | 89 | 131 |
| Verdict, after that | 51 | 91 | 128 |
| The shop has signed, after the teller's commit | 117 | 173 | 444 |
| The shop has committed | 70 | 94 | 128 |
| A root has settled it | 323 | 427 | 571 |

| p50; p99, in ms | receipt | verdict |
| --- | --- | --- |
| The first peak, with all five | 57; 125 | 177; 278 |
| With two lost | 93; 190 | 257; 414 |
| As they return | 94; 276 | 285; 1,128 |
| The quiet middle | 36; 69 | 113; 178 |
| The 12 s after the absent desks return | 61; 955 | 198; 2,222 |
| The last peak, with all five | 68; 215 | 213; 410 |
| With two lost | 123; 285 | 339; 634 |
| As they return | 124; 385 | 389; 1,026 |

Those tables leave out one and two starved load machines. A host withheld 3.8 cores of one in the first peak, whose receipts took 8.1 s at the p99 over the whole run. The other 20 took 278 to 292 ms.

From 55 to 85 s, a survivor's machine computed 41% of the time, and was in the kernel 28%. It waited for the disk 2%, had 2% withheld, and was idle 25%.
After the clock, half of the load machines had drained and finished at 101 s, and 90% at 103. The last took 177, since it audits.

## Knobs, switched every 10 s

Run K had 22,000 payments a second and two operators lost. Each setting had three turns, in order, but the last had two. Its load was not checked.

| setting | a survivor's cores | a receipt's p50 | its p99, in each turn |
| --- | --- | --- | --- |
| As it was, with a tick of 2 ms | 3.73 | 91 | 321, 444, 351 |
| **A tick of 4 ms** | 3.52 | 92 | 243, 334, 203 |
| A tick of 7 ms | 3.30 | 108 | 240, 371, 255 |
| **No yield before a turn** | 3.43 | 87 | 242, 256, 316 |
| No reading ahead | 3.55 | 87 | 285, 314, 266 |
| 14 threads for 8 cores | 3.58 | 100 | 620, 2,096 |

The nodes' cost rose by a fifth through that run, which favours the settings that came earlier: no yield by perhaps 0.1 cores. Four workers in place of seven changed nothing.
A longer tick [cost more than it freed](peak.md) between near operators, so it follows the majority's time to answer.

**Four loops in place of three** came between B and D with other changes, and were not timed apart. The fullest loop fell from 96% to 77%. Eight tellers and a hot shop do not divide evenly among six loops.

## An overload

Orders were turned away for 3 to 6 s after the fall to 40,000, which is itself near the capacity. The busiest shop was level after 15 s.
But wallets' collections lagged for most of a minute, and 1% of payouts took 21 s to settle even before the surge. Doors were shedding readers from 40 ms of the peers' backlog, which a carried peak has. That is now 120 ms. The surge was not run again.

## `churn`

It ran whole on 464db488, with 40 nodes on each of 25 machines and nine for the load. All 4.8 million notes were acknowledged, with no violation in 5.8 million.
The load machines' ack p99s were 197 to 203 ms, and their medians up to 62. The worst 5 s had 682 ms, as the dead operator returned.

## On two cores a node

`wallets-two-lost --seed 913` ran in turn on a machine of its own. Every run acknowledged all, with no violation. Each pair is 4a9cd4a1, and then 64d1068c.

| pair | seconds of CPU withheld | window | purchases' p99 | µs a payment |
| --- | --- | --- | --- | --- |
| 1 | 89; 25 | 1,294; 162 | 1,790; 422 | 421; 387 |
| 2 | 3.6; 1.9 | 606; 129 | 1,088; 304 | 385; 362 |
| 3 | 1.1; 0.9 | 117; 170 | 328; 378 | 379; 367 |

The host grew quieter with each run, which favours the new program, and the old one was quicker in the quietest pair. The goal of 100 ms is missed. Most slow seconds follow the operators' return.

## What stands in the way

1. **A write takes 60 to 70 ms where its round trip is 16 to 25,** with a quarter of the cores idle. It passes about sixteen hand-offs between workers, loops and syncers, and most wait for a tick or a core. A purchase is five such steps.
   On nearly idle nodes of 4 cores the same write took 9 to 13 ms more than its round trip.
2. **The absent desks' return** still has the day's worst 5 s: a receipt's p99 of 1.3 s.
3. **The 33 in doubt** came near second 140 and from 570 to 580, when doors turned visits away for a moment. In the first, shards were moving between loops and a returner was coming level. Neither was traced.
4. **A slow survivor.** No shard may move while two operators are lost.
5. **The last peak is a third slower than the first,** against a goal of a fifth.

## Wrong guesses

- Acks seemed to take exactly two round trips. On a small cluster they took one, and the rest was queueing.
- That cluster also showed BBR doing no harm, since its links never left their start-up. On busy links it stops for 200 ms every 10 s. The quiet middle's p99 fell from 124 ms in E to 87 in F, which had the cure among other changes.
