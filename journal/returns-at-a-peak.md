# Returns, stalls and crowds at the full peak

This follows [staying-apart.md](staying-apart.md). The figures are from two runs of `real-day-short` on separate machines at 40,000 payments a second, before and after most of these changes, and from scaled runs on four shared cores.
Both large runs were overloaded once two operators were lost, and the second had many other changes. So read the counts, and not the times.

## What a return costs

We expected pages to be the cost. They were 1% of a survivor's CPU.

| | before | after |
| --- | --- | --- |
| A survivor that had stalled declined calls as not ready | For 86 s, 3,000 a second at each node. [See the bug.](bugs/a-needed-node-never-gets-over-a-small-gap.md) | None did for more than a moment. |
| Pages' share of a survivor's CPU, in the return's first half minute | 1.0% | 0.5 to 0.7% |
| The two operators were level | About 32 and 37 s after the load fell | About 22 and 30 s |

- **A returner's feeds were served outside every rest and all credit.** In a scaled run a survivor's loop went from 30 to 55% busy as the two returned, and its median ack from 10 to 22 ms, or 50 in the first second. They are now pages like any other.
- **The rest grew only in proportion to the majority's queue,** so a queue of 50 ms still left each loop 10 MB a second of pages. It now grows with the square.
- **A late read asked the returners too,** which took 8% of their loops. It now leaves them alone.
- **What is left is the wallets' visits.** Each returned node took about 5,000 a second through the whole key exchange, only to say "not ready". That was over half its CPU.

None of these was timed by itself.

**A return gives no relief within the peak, and we see no cheap way to one.** After 50 s away an operator owes about 2.5 GB, and the peak has 30 s left. A purchase reads its wallet's mailbox and its teller's chain, so a node that lacks those can serve no part of it.
Only time that the survivors have to spare pays that debt, and overloaded ones have none.

A later whole day, with four loops a node and wallets that are turned away at a returner's door, carried the rate throughout. A receipt took 74; 188 ms before the first return, and 78 to 85; 195 to 290 from then to the peak's end.

## On two cores

`wallets-two-lost` still missed its window at the return alone, with 191 ms for 150. The survivors went from about 1.6 cores to 1.9 or 2.0, and every hop took twice as long for 10 s.
Their pages rested 5 ms at most for the cores' sake, which leaves pages a third of a loop. That rest now doubles for each twentieth of the cores past 70%, and falls only slowly.
So survivors that are over three quarters busy leave a laggard apart until the load falls. **No gain was shown.** In a scaled pair of runs the load shared the survivors' cores, so they never saw themselves over about 75% busy. Their median ack was about 30 ms during the return with either rule, against 12 to 20 before it.

The longer rests showed a flaw. After 600 ms with no write, only the laggards passed for alive, and so for needed. A node now probes its level peers while pages rest.

A returner is still sent writes, and pages with no rest, for the few tenths of a second until it knows its debt.

## After a power cut of all

[That run](real-day-whole.md#power-cuts) was not repeated, and a scaled one was spoilt by other work. Three causes are known, each with a test.

- A node [weighed its store before its first plan](bugs/a-large-store-delays-its-first-plan.md), for up to 12 s, and a resumption needs all five.
- Once some shards had resumed, their load took all the credit of a needed peer, which then got no page for the others.
- A node that fell behind in the resumed shards could pass for a spare, so that the pages of its waiting shards rested. It now counts as needed.

## A crowd of nodes

Forty nodes at 800 notes a second have a flat profile: syncs take 18%, signatures about 15%, sending 10%, the planner 2% and timers 2%. With 200 nodes in one operator, the planner and gossip took about 3% of four cores.
With five operators, killing nodes did not show in the p99. But the first seconds of a load did. These are of 200 nodes in one operator, as 1,500 notes a second begin after a quiet spell.

| | median and p99 of the first second, ms | of the second |
| --- | --- | --- |
| Before, two runs | 114, 330; 77, 226 | 81, 198; 54, 157 |
| The tick takes a rise of its load at once, and not a quarter at each look (**kept**) | 61, 215; 73, 266 | 38, 117; 33, 120 |
| Before, in another pair of runs | 95, 228; 88, 241 | 58, 209; 60, 175 |
| Each node dials its siblings ahead of need | 150, 355; 122, 277 | 89, 255; 80, 209 |

We had blamed handshakes, as [before](placement-by-load.md#why-1000-nodes-collapsed). Dialling ahead gained nothing again, and cost each node 18 MB. It is [a patch](returns-at-a-peak-dial-ahead.patch) on `4a2a73df`.
A quiet node on a crowded machine has a tick of tens of milliseconds, and looks at it once a second. So the first second is still slow.

## Not done

**Shards do not move by a machine's speed.** With two operators lost no shard may move at all, since its freeze would leave it without a majority. Before that, each operator's slow machine is another, so they would place differently, and each loop would have twice the peers.
Over half of a node's work is its visits, which either node of an operator can take. So steering those is the better cure.

**Pins that are made in a peak can stay half followed.** In the second run they came at 17 s, and the loss at 40 s stopped the moves. The three survivors then differed in three shards until the load fell. What that cost was not measured.
