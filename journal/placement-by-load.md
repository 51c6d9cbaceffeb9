# Placing shards by load, and one tick for batching

[placement.md](placement.md) has the hash that this builds on, and [scale.md](scale.md) the rests that the tick replaced.

Unless stated, runs had a virtual machine for each node, `peak.json`'s traffic with opaque notes, and 6 to 8 s at each rate. Each is one run.
The machines differ in speed by a factor of 2. Their network runs through tunnels in user space, which take about 1.3 cores of each.
An ack p99 is given in ms, as the worst load process's and then the median one's. Every note was acknowledged in every run on separate machines.

## The problem

The hash gives every node as many shards, so the node of the busiest desk also had its full share of the others. At `b39d9fb` that node's loop was 80% busy, and the idlest 30%.

## What was built

| question | choice | rivals, which were only argued |
| --- | --- | --- |
| What is a shard's load? | Counted notes, bytes and transitions, each at a fixed price. | Timing it would differ between machines, so operators would not agree. |
| Which shards move? | The others, and never a node's heaviest. | Moving the busy desk copies the most, and disturbs the most clients. |
| Who decides? | The operator's lowest live node. It makes versioned pins on top of the hash. | A pure function of the loads moves many shards whenever one load changes. Nodes that trade in pairs never place alike. |
| How do operators place alike? | The first to act offers its pins, and the others copy them if they do no harm. | Each deciding alone differs by noise, and a round is then cut into a frame for every sibling of every peer. |
| How does a shard keep its majority? | Operators move it in their order. | All at once stalled a shard for up to 1 s, in [placement.md](placement.md#news-of-a-move). |
| What stops endless moving? | Each change doubles the span over which load is averaged. | A fixed span would follow a wandering desk for ever, and each move leaves a shard one more lane for each operator. |

## Each change by itself

**Pins** (`d64843d` against `325738f`), with four nodes an operator on the same 4-core machines:

| thousand notes/s | without: p99; busiest loop | with |
| --- | --- | --- |
| 90, which includes the first moves | 109, 72; 56% | 105, 76; 55% |
| 130 | 100, 91; 66% | 97, 82; 63% |
| 170 | 539, 223; 81% | 210, 153; 66% |

So they help only near the limit. We had expected more, from the busiest desk's quarter of the notes. But a small desk makes as many transitions as a large one,
and the large one's notes come in long runs. By the prices that we count, it has about a tenth of the work. With eight nodes, 38 to 57 shards were pinned.

**Moving a busy shard.** The first version did well on young shards, and badly on those with a history. We found three causes by reading, and changed them together (`b8ac921`):

- The source froze after one pass. The heir then lacked all that came during a second long one, and its whole node counted as lagging. Now passes go on while they get shorter.
- A node that was copying any shard told clients that it did not vote, so they shunned it.
- An operator waited only 2 s for each before it, so all five copied and froze together. Now it waits 10 s.

| `moving-hot-desk.json`, four 8-core nodes an operator, 24 s | p99 | longest stall | within 1 s |
| --- | --- | --- | --- |
| before, at 150,000 notes/s | 1,759, 596 | 2.9 s | 98.0% |
| after, at 160,000, with other changes to the nodes, and two other machines | 373, 148 | 0.5 s | all |

A move is still not free. The median process's worst second was 408 ms, during the first moves, and the later seconds 69 to 135. At 150,000 to 200,000 notes/s on eight nodes,
the first moves raised a second's p99 from about 45 ms to 61 and 71.

**The tick** (`835d776`, against its parent) replaced two rests and an integrating controller by one formula. It is simpler, and **its gain is within the noise**:

| 5 x 20 nodes on 10 cores of one machine | rests: p50, p99; CPU a note | tick |
| --- | --- | --- |
| 4,000 notes/s | 76, 573; 2.44 ms | 80, 494; 2.47 ms |
| 400 notes/s | 27, 66; 18.4 ms | 37, 71; 17.4 ms |

| what else was tried | result |
| --- | --- |
| 250 nodes on one 8-core machine, a quarter of `churn.json` at 4,000 notes/s | The median ack was 1.6 and 4.4 s with the rests, and 0.64 and 0.70 s with the tick, on the same two machines. But the tick was allowed 90 ms there, as with 200 nodes an operator, and the rests 22. |
| The crowded tick at 8, 20 and 60 ms, in that test | No order. The machine's speed decided, and the CPU a note stayed at 5.3 to 5.8 ms on the slow ones. |
| The busy tick at none, 2.5 and 6 ms, with four nodes at 110,000 notes/s | The median process's p99 was 96, 75 and 89 on one set of machines, and 98 and 103 for the first two on another. |
| At most 4 or 1.5 ms for siblings, with 1,000 nodes | A median ack of 34 or 31 ms, for 4.55 or 4.84 cores a machine. Only the first run had faults. We kept 2 ms. |

**A certificate for each dial** was 2.2% of those 250 nodes' profile, and is now made once (`d1083f4`). That was not timed again.

Links needed no change, since a worker only visits sockets that are ready. A hundred idle nodes with about 90 open files each took 0.5 to 0.7% of a core each.

## What it holds

Machines of 8 cores. We left out those that lost most CPU to their hosts where we could, but the run of eight nodes needed some that lost a core.

| nodes an operator | thousand notes/s: p99 | held within 100 ms | times the row above |
| --- | --- | --- | --- |
| 1 (`fe3bdef`) | 50: 36, 35. 70: 41, 39. 90: 65, 61. And 100, on a later build: 398, 237. | 90,000 | |
| 2 (`bdd222f` with the passes) | 100: 68, 63. 130: 89, 75. 160: 266, 120. | 130,000 | 1.44 |
| 4 (`fe3bdef`) | 120: 51, 47. 160: 62, 54. 200: 95, 77. 240: 453, 209. | 200,000 | 1.54 |
| 8 (`b8ac921`, but for its rebase) | 200: 91, 56. 300: 93, 74. 350: 121, 99. 400: 163, 110. | 300,000 | 1.5 |

The target of 1.7 is missed. Two nodes before the passes, on machines of which one was starved, held only 80,000. Sixteen nodes were not run.
From 240,000 notes/s the root lag was 1.7 to 6 s, and 16 s with the moving desk. A fold took only four pages of a chain, which a busy desk outran. That has since been changed, and was not measured again here.

**One shard and one desk,** with all notes direct to one desk, five nodes of 2 cores on one machine, for 5 s (`d1083f4`):
130,000 opaque notes/s had a p99 of 41 ms and settled within 353 ms, with the busiest node at 1.65 cores. 50,000 sealed had 21 ms.
The busiest desk of a network at 400,000 notes/s needs 100,000, so a shard does not bind there. Neither run reached its ceiling. Runs at 170,000 and 80,000 shared the machine with a test suite, and their load process was itself late, so they say nothing.

**1,000 nodes,** `churn.json` whole and sealed, on 32 machines of 8 cores (`bdd222f`): the p99 was 303, 142, with 99.91% within 1 s, a root lag p99 of 0.49 s, and no violation.
The first five seconds decide the p99, since every node dials the desks' nodes then. The median process's later seconds were mostly 60 to 110 ms.
A second load on the same warm nodes, without faults and with the shorter tick, had 94, 75.

**Many nodes on one machine.** Only 22 cores were free, for the nodes and the load together, so `churn.json` at 4,000 notes/s on 32 cores was **not run**. No run had a violation.

| nodes; notes/s | cores that the nodes got | acknowledged | ack p50, p99 | longest stall |
| --- | --- | --- | --- | --- |
| 1,000; 4,000 (`d1083f4`) | 18.3 | **83.9%** | 7.2 s, never | 172 s |
| 690; 2,750, which is the same for each core as on 32 (`c42abd3`) | 18.1 | all | 0.98 s, 8.8 s | 18 s |
| The same, while a test suite shared the machine | 12.7 | **54.4%** | 27 s, never | 140 s |

So it lives at that density with little to spare, and a third less CPU still defeats it. The first run went on saving about 3,300 notes a second, but it failed:
140 nodes of the killed operator had not caught up after 3 minutes. `bench` was over a minute late with its events. Most likely it restarted a few of that operator's nodes alone,
for longer than the grace, and they claimed all its shards.

## Why 1,000 nodes collapsed

We traced it with a quarter of `churn.json`: 250 nodes and 1,000 notes/s on one 8-core machine, with the load process. One machine was fast, and one slow.

**The benchmark made its own faults worse.** One lock covered every kill and start, and was held until the process had ended or begun. On a full machine that takes seconds,
and churn asks for four a second. So the events fell ever further behind. But a kill froze its node at once, before it queued for the lock. Each second of delay thus kept two more nodes frozen,
besides the lost operator. That operator's nodes then came back far apart, and the first claimed the others' shards. Now each node has its own lock (`16f94ef`).
This was found by reading, and **not timed apart** from the next change.

**Go's monitor thread took an eighth of the machine.** Go's own profiles leave that thread out, and `perf` showed it. It sleeps for 20 µs at a time while its process works or waits for a core,
and each of its wake-ups takes a core from another node. A process inherits its timer slack and its scheduling policy, so a crowded local network now sets both (`6b182b9`).
These runs had no faults, 20 s, and a quarter of the shards. The tick was allowed 90 ms, as with 200 nodes an operator.

| | fast machine: µs a note; ack p99 | slow machine |
| --- | --- | --- |
| Before | 5,515; 426 | 6,191; 2,469 |
| Timer slack of 2 ms | 4,690; 232 | 5,450; 544 |
| Timer slack of 8 ms | 4,398; 250 | not read |
| `SCHED_BATCH` | 5,387; 492 | 5,666; 2,027 |
| `SCHED_BATCH` and 5 ms (**kept**) | 3,786; 254 | 4,939; 721 |

A node cannot do this for itself: only a thread may set its own slack without privilege, and the monitor runs none of our code.

| the quarter with its faults, for 70 s | fast machine | slow machine |
| --- | --- | --- |
| Before, with a tick of at most 22 ms; the slow one was also being profiled | All acknowledged; p99 2.4 s; the lost operator votes after 11 s | 99.1%; 29 s; 43 s |
| The locks, 2 ms of slack, and the tick of 90 ms | All; 0.55 s; 4 s | All; 2.0 s; 11 s |

With both changes and the next, 1,000 real nodes took 4,000 notes/s on five 8-core machines, of which they and the tunnels used 26 cores. The run had all of churn's faults in 60 s.
Every note was acknowledged, with a p99 of 624 ms, and the lost operator voted after 8 s.

**Dials did not take turns.** A desk's first payments make its node dial 199 siblings at once, and its loop waited behind those handshakes. Accepted connections already took turns to compute, and now a node's dials do too (`437fa7a`).
On 256 cores, the worst load process's first two seconds had a p99 of 1,514 and 1,184 ms before, and of 422 and 407 after. That second run also had the next trial in it.

| what else was tried | result |
| --- | --- |
| A node with many clients dials all its siblings ahead of need | The median process's first second had a p99 of 683 ms without, and 523 with, on a set in which one machine had become starved. It was not kept. |
| Slack of 1 ms and `SCHED_BATCH`, with 32 nodes on each 8-core machine | 4.1 cores a machine for 4.9, and a median ack of 37 ms for 33. So a local network does it only past eight nodes a core. |
| A crowded tick of 8 ms, and 1 ms for siblings | A median ack of 30 ms for 37, and 4.6 cores for 4.1. The starved machine decided the p99. |
| A higher priority, `SCHED_BATCH` or slack, for one node on a 4-core machine | No order on two sets of machines: p99s of 110 to 236 ms at 40,000 notes/s. Two threads in place of four gave 99 and 106, for 185 and 122. |

In that last trial a node's threads waited for a core longer than they ran, on a machine that was 30% idle. The tunnels run at a higher priority. So the loop took 0.4 cores of CPU, and 0.7 of the time.

What is left of a crowded node's cost is flat. For 1,000 notes and 500 polls a second, the 250 nodes exchanged 13,900 frames and 3,300 heartbeats, and made 12,700 turns and 2,800 fsyncs.

**Several load processes made too few collections.** A wallet collected only if its payer's process also owned it, so n processes made one collection in n. That is mended (`2cb3383`).
All figures from separate machines before that commit had the lighter load.

## What it holds at `9247ad0`

Machines of 8 cores, with 6 to 16 more for the load. A trial showed none starved, so none was replaced, but some lost up to 2.5 cores to their hosts later.
Notes were opaque, polls and reconnects were in proportion, and each rate ran for 12 s after the one before. So the load is heavier than in the table above.
Every note was acknowledged, and the checker found no violation. [separate-machines.md](separate-machines.md) has this commit's other runs.

| nodes an operator | thousand notes/s: p99 | held by every load process | by the median one |
| --- | --- | --- | --- |
| 1 | 40: 155, 74. 60: 44, 40. 80: 107, 88. 100: 281, 166. | 60,000 | 80,000 |
| 2 | 90: 151, 124. 120: 76, 71. 145: 119, 109. | 120,000 (2.0 times) | 120,000 (1.5) |
| 4 | 130: 49, 43. 170: 111, 48. 210: 63, 55. 255: 106, 77. 310: 437, 298. | 210,000 (1.75) | 255,000 (2.1) |
| 8 | 280: 175, 119. 340: 543, 82. 400: 3,798, 164. | **none** | 340,000 (**1.3**) |

The first rate of each row ran on a new network, with its first moves. The steps are a fifth to a third apart, so the ratios are rough. The third doubling and 400,000 are **missed**. Sixteen nodes were not run.
The root lag p99 was at most 0.8 s at every rate, so the longer fold cured that.

**The moving hot desk,** on four nodes for 30 s, is **missed**. At 170,000 notes/s on a new network its p99 was 557, 171, with a stall of 2.8 s.
At 205,000 on the same nodes afterwards it was 156, 90. So only the median process held 80% of its rate, and only once the moves had become rare.

**1,000 nodes,** `churn.json` whole and sealed, on 32 machines, with a new network each time and the usual scheduling. It **met its targets in two runs of three**.

| run | ack p50 | ack p99 | within 1 s | root lag p99 | longest stall |
| --- | --- | --- | --- | --- | --- |
| 1 | 35 | **138**, 108 | over 99.99% | 0.43 s | 0.8 s |
| 2 | 33 | 92, 90 | over 99.99% | 0.41 s | 1.5 s |
| 3 | 34 | 94, 89 | over 99.99% | 0.38 s | 1.7 s |

## The limit that now binds

- **With eight nodes, the busiest desk's own chain.** At 340,000 notes/s, the process that ran it had a p99 of 543 ms, but of 87 for its direct notes, and the others had 73 to 101.
  That desk has a quarter of the traffic. No loop was over 58% busy, and its machine used 4.9 cores. So the limit is most likely its writer's pipeline, which we did not trace.
- **With fewer, the loop of the slowest machine.** At the rate that each size missed, the busiest loop was 73 to 88% busy, while no machine used over 5.2 of its 8 cores.
  The pins level counted work, and so give a machine of half the speed as much as any. A client also cannot see that the sibling to which its note is forwarded is slow.
- **Moves.** A new network's first moves can double the p99 of those seconds, or worse.
- **For 1,000 nodes, handshakes and waking.** A wallet's payment wakes five nodes that have nothing else to do, and no tick short of a second would batch it.

We had blamed forwarding for the first doubling. In a profile of two nodes an operator, taking clients' calls, which includes forwarding them, was only 7% of the loop.

## What to buy

For an ack p99 within 100 ms on machines like these, with operators close together and no fault:

| notes a second | for each operator |
| --- | --- |
| 40,000 | One node of 2 cores. To ride out two lost operators, give it 8 that no other tenant takes. |
| 60,000 | One node of 8 cores, of which it uses under 3. |
| 120,000 | Two such nodes |
| 210,000 | Four |
| 340,000 | Eight, and no desk that takes over about 50,000 a second. That split was not run. |
| 40,000, mostly paid from wallets' own chains | Eight |

## Left open

- A node that returns over a minute before its siblings claims all their shards at once, and must then hand them back.
- A balancer that restarts forgets its span, so a load that keeps changing may get a few more moves.
- A node whose disk was rolled back, and that no peer has yet told so, may be given a shard. It then distrusts that too, and catches up. That is safe, but counts as a lost disk at that later moment.
  Trusting what it inherited would remove a check for the case where the source was restored with it.

## Waiting for an operator that never moves

Seed 4063 did not converge. A node of the seventh operator retired just after new pins, and its shard waited six whole turns, since one earlier
operator rightly kept that shard on the same node. Now a retiring node waits for nobody, and a pinned shard waits one turn for each operator that has not moved it.
