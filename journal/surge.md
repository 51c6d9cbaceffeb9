# Why a surge of ten seconds lasted a minute

## The problem

With two operators lost, wallets pay 1,600 times a second, and 6,000 for ten seconds (`visits-surge`). The backlog then took over a minute to clear.
[Keeping slow handshakes](bugs/slow-handshakes-are-dropped-and-dialled-again.md) changed nothing.

## The trace

A throwaway build counted the load's dials, requests and answers each second, by kind and cause. It ran a fifth of the workload, with 8 desks, 3 tellers, 4,000 open files,
and the three live nodes on one core of a shared machine. These are single runs, and the figures are for the ten seconds after the surge.

| a second | before | first three rules | all four |
| --- | --- | --- | --- |
| verdicts that reached their wallets | 39 | 511 | 429, and the backlog was gone |
| waits for a verdict that were refused as busy | 3,530 | 0 | 0 |
| all other "busy" replies | 1,100 | 460 | 160 |
| pings | 2,363 | 839 | 875 |
| dials by clients that had had a connection | 1,886 | 210 | 25 |
| the backlog cleared | not within 37 s | within 10 s | within 10 s |

A waiting wallet cost the nodes more each second than serving it would have.

1. An `Await` queued with the notes, so it waited for the peers' credit, which it does not use, and was refused after 200 ms. It passes the client's gate, so it came straight back.
2. A node looks back only 400 to 800 ms for an answer. A wallet that had been refused for longer missed its verdict. To find it, it needs a lookup and a fetch, which an overloaded node serves last.
   So wallets whose orders were saved stayed for their whole 30 s. 86 orders were saved a second, and 39 verdicts read.
3. After 0.7 s each dialled a spare, and the operators that it preferred. It dialled others to compare their delays, to send a second copy, and to flee "busy".
4. Each pinged about twice a second. A late pong meant another dial.

## The rules

| rule | what it costs |
| --- | --- |
| An `Await` has a class of its own, which waits for no credit. | Nothing that was seen. |
| A visitor, which is a client in its first four writes, 16 answers and 30 s, dials no spare and compares no operators under a delay of 500 ms. It leaves a queue after half its timeout, or 10 s. | At the one slow operator of five, it waits up to 500 ms where it moved from 100. At the one operator with a queue it waits 2.5 s by default, and not 2. A failover costs it a handshake. |
| A visitor's patience is at least twice the wait that it was told of. An `Await` that follows an empty one, or meets a queue, pings only once it is overdue. | Such a wallet notices a freeze in about 1.2 s, and not 0.5. |
| A visitor sends no second copy while it is told of a queue. | One stalled write in a queue is not hedged. |

The first three were not timed apart.

## At full size

Three runs on 32 quiet cores, with five for the nodes. No run had a violation, and every payment was acknowledged.
They were made before the last three changes: the end of a visit after 16 answers, the usual patience from a delay of 500 ms, and the second wrong guess below.

| | dials a visit | last second with an ack p99 over 2 s | worst ack p99 from second 60 | purchases' p99 | "busy" replies |
| --- | --- | --- | --- | --- | --- |
| before, on another day | 5.6, 5.3, 5.1 | the run's last | over 9.2, 6.1, 4.4 s | 63, 61, 58 s | 770,000, 591,000, 558,000 |
| with the rules | 1.40, 1.43, 1.46 | 31, 30, 31 | 0.2, 0.1, 0.2 s | 11, 12, 13 s | 55,000, 51,000, 60,000 |

Three more runs had the final rules, on a host that held the cores back for 947, 231 and 86 s in all. The first was stopped at 200 s and gave no figures, so whether it recovered is not known.
The others had 1.41 and 1.42 dials a visit, an ack p99 under 2 s from second 35, and a purchases' p99 of 14 and 11 s. The old code was not run again beside any of the six.

In the first three, wallets have their verdicts within 4.4 s at the p99. Where a purchase spends the other 8 s before its shop has it was not traced.

## Wrong guesses

- That dropped handshakes were the cause, and then that most dials went to the killed operator. A third did. Half went to live nodes, from clients that had a connection already.
- That half a timeout should pass between any two dials, and for any "busy". A model testing the fix had a token over its rate at one operator, and froze another. The one further dial went to the frozen one, and 6 of 80 sends were refused.
  The time now runs from the visit's start, and only a queue holds a visitor (`TestAVisitorGetsPastABusyOperatorAndAFrozenOne`).
- A first copy, with a quarter of the rate and all 60 desks on one core, was too slow even to set up. Desks cost much the same at any rate.
- Not built: to accept connections only as fast as the queue empties. One token's flood would then keep out all others, and the peers too.

## Left as it is

The TypeScript client keeps no spare, and gains the first rule from the node. It still pings often, and dials one more operator from a delay of 100 ms. No workload surges with browsers.

# Why an overload never ended

## The problem

[At full size](where-the-time-goes.md#what-stands-in-the-way), orders got 10,000 to 20,000 receipts a second for a minute while tellers gave no verdict, also long after the load had fallen.

All runs below are `visits-surge` with one core a node, two operators lost, 15,000 wallets and the data in memory. They are cut to 22 or 36 s, of which the surge is 10.
Each is one run, on a machine that others shared, with a load average of 40 to 250. So only large differences count, and the highest steady rate was not measured beside them. It is a little over 3,500 purchases a second when the machine is calm.

## The trace

A surge to 12,000 payments a second, which is 7,200 purchases, began the same collapse before these rules. That run was stopped 3 s after the surge.
In its first 3 s a teller signed an order 45 ms after its receipt. In the next 7 that took 1,763 ms at the p90, and a quarter of what tellers committed had not reached a shop when it was stopped.
Of the orders that were due after the surge, under a fifth had a receipt by then.

A throwaway build then counted each node's requests, refusals and waits. The causes are from that, from the full-size logs and from the code.

1. **A waiting wallet costs more than a served one.** A node that let in 600 visits a second took 2,500 `Send`s, 4,400 `Await`s and 1,600 pings. Its worker's pass grew from 0.7 to 12 ms, and took half of the core.
   Credit is what the loops have lately finished, so it fell, and a transition waited 180 to 250 ms for admission.
2. **Nobody went away.** A wallet waits for its whole timeout, here 30 s. Ten seconds at twice the capacity leave a crowd that needs those 30 s.
3. **An order was priced as a note,** at 10 µs, and a transition at several hundred. With equal weights, orders got all that they asked for.
4. **A desk's other reads gave way like polls.** A shop signed 1.6 s after the teller's commit, while verdicts took 0.18 s.
5. **Desks and tellers stood in the wallets' queue at the port,** and shared their places. At full size they were told "too many connections". A wallet cannot tell that queue from a frozen node, so it joined three.
6. **An order was sent again** as soon as it was consumed and its verdict was not in the mailbox, which is also true while the verdict is on its way.

## The rules

[The manual](../docs/internals/flow.md#orders) has them. These were the choices.

- **The sender says which notes are awaited.** A node cannot tell an order from another note, or a teller from a shop. With a flag, a shop's backlog refuses nothing, since purchases reach it as outputs. A wallet that leaves the flag out only waits longer, within its token's rate.
- **Lateness is judged at a commit,** and not at an arrival. "The oldest note is old" is also true of a teller that is offline. Commits reach every replica, and fetches only one.
- **The backlog is what arrived after the newest consumed run.** The mailbox's count also has second copies, kept notes and junk, and would refuse for ever. A note's own date is its sender's to forge.
- **A window, and not a switch.** A gate that shuts while the teller is late would empty the mailbox, and then have no commit to open it. The window has 128 added, so a teller whose commits take 1 s because of distance or disks still gets 256 a second, and does not spiral down.
- **A node does not hold an order until there is room.** The wallet would take the silence for a stall, and send a copy to another operator.
- **The door's "busy" is proved by the pass's secret.** A plain close would leave every knock in doubt, and a payment in doubt must be repeated, so nothing would be shed. A refusal under the visit's key costs the exchange that it should save.
- **Two operators must say `Overloaded`.** One alone may be small or unlucky. `Behind` needs no second opinion, since all see the same mailbox.

## What it gives

| surge | rules | purchases credited a second in it | the first second from which every p99 is under 1 s | dials a visit |
| --- | --- | --- | --- | --- |
| 12,000 | none | not known | not within the 3 s that the run had left | |
| 12,000 | the mailbox's pace, the price, and giving up on one operator's word | 4,100 | 4 s after it | 3.2 |
| 12,000 | and turning away at the port; a second opinion that a door could not give | 2,100 | 6 s after it | 2.0 |
| 6,000 | the same | 3,260 of 3,540 offered | 1 s after it | 1.4 |

The checker found no violation in the last three. The rules were not timed apart.

Later runs, on a far busier machine, were stopped with the clock, so these figures are from one payment in 32. They all have the desks' reads first.

| at 12,000 | orders of the surge that a teller signed, a second | a purchase 4 to 7 s after it, p50 |
| --- | --- | --- |
| No turning away; a door gives no second opinion | 1,700 | 2.6 s |
| Turning away by the wait at the port | 1,300 | never |
| And by the crowd in admission | 2,600 | 0.8 s |
| A door's "busy" is a second opinion; no turning away | 2,900 | 1.3 s |
| The same, with both kinds of turning away (chosen) | 2,800 | 0.6 s |

### The final rules

The first three rows ran in turn, and are of one payment in 32. The last two have 30,000 wallets, and ran while the machine was at its busiest.

| surge | build | the surge's purchases that a teller signed | their time in its last 6 s, p50 | afterwards |
| --- | --- | --- | --- | --- |
| 6,000 | before the rules | all, 3,500 a second | 1.35 s | p99 of 1.1 s in the next 4 s, then 0.3 |
| 6,000 | the rules | 97% | 0.90 s | p99 of 0.45 s in the next 4 s, then 0.3 |
| 6,000 | the rules, with a teller late from 1 s and not 0.5 | 96% | 0.88 s | p99 of 0.8 s, then 0.4 |
| 6,000 | the rules, on slow cores | 68%; shops credited 1,400 a second during it | 5 s | Each second's p99 was at most 1,015 ms from 4 s after it. No violation. |
| 24,000 | the rules, on slow cores | 15%, 2,150 a second | never | Not recovered after 13 s. It was stopped before its check. |

So sealed visits alone carry the plain surge on calm cores, and there the rules cost 3% of its purchases for shorter waits.

## Wrong guesses

- That the seconds before a wallet had a socket were the port's queue. Most were the load's own limit on open visits, which 20,000 files set. So waiting wallets also hold back new ones here, which real wallets would not.
- That the budget for handshakes was what the port ran out of. On one core the worker's pass is, so the rule goes by how long a connection has waited.
- That a second opinion costs one more handshake. At first a door's "busy" did not count as one, so the wallet stayed at its first operator for 30 s, and half as much was credited.

## What stands in the way

- **Nine tenths of the steady rate is met only near the capacity.** At twice the capacity shops got from 0.6 to over 1.1 of 3,500 a second, by the machine's state. At four times it was 0.6.
  Payouts and transfers are 40% of the surge, and are transitions, so they go first: 9,600 a second of them in the last row. Nothing paces those by their tellers.
- **At four times the capacity, recovery takes over 13 s here.** Tellers and shops kept committing, in about 0.4 s. But an order that is turned away lasts about a second, and the load has room for some 6,000 visits,
  so purchases waited 3 to 6 s for a place in the load itself. A load on several machines must say what the network does.
- **Every hop takes 0.3 to 0.4 s in an overload,** since credit keeps the peers' queues full. A purchase has five.
- Visits over TLS or HTTP are not turned away, and may take the desks' places. The TypeScript client still reads its mailbox each second while it waits.
- Replicas do not know which notes were awaited, so any notes fill a late teller's room. While strangers send it more than it finishes, orders are busy.
- In Go a take or an offer that ends as busy never says `ErrNotOrdered`, so it must be repeated.
- The simulator has the mailbox's rule in three scenes, and its random seeds send no awaited notes. The door's answer and the pool's pauses have models of their own, and only these runs join them.

## What testing found

**A teller's absence made orders busy after its return.** On a local network of processes, four wallets with a timeout of 30 s ordered 40 times a second.
Both tellers were killed for about 15 s, and a stranger left 60,000 ordinary notes for each. Then 345 of 1,244 orders ended as busy, though the tellers drained thousands a second.
The backlog filled the room, and so the room was shut until it had gone.

What waits when the pacing begins now takes no room. The same run then saved all 1,127 orders. Each is one run, on a shared machine.

| option | why not |
| --- | --- |
| Forgive only after 2 s without a commit | A failover is shorter, and a stranger's one burst would still shut the room. |
| Count only awaited notes | Only the operator that took a note knows that, so each would have a room of its own. |

The cost is that a surge gets its first half second or so of backlog on top of the room, once. No surge was timed with it. A backlog that takes long to drain still fills the room with the orders that come meanwhile.

The first two scenes for this passed without the fix. A chain that nobody reads is unloaded after a second, and its pace with it. The scene of the offline teller leant on that too, so both now read the chain, as waiting wallets do.

**The benchmark's checker did not hold `ErrNotOrdered` to its word.** A shopper who left was recorded as in doubt, so a debit for that order would have passed. It is now recorded as refused. The figures were right: that purchase is infinitely slow.

**No false answer was found.** A proxy kept a returning wallet's knock, and sent it again after the call had ended. The node was crowded by 2,500 altered copies.

| the knock | the wallet heard | the copy | paid |
| --- | --- | --- | --- |
| got a "busy" that the proxy made up | in doubt | was let in | once |
| was turned away by the node, twice | not ordered | was rebuffed | never |
| was let in, and a second copy turned away, twice | in doubt | was rebuffed | once |

With tellers slowed to 0.7 s a transition under a stranger's notes, 40 wallets paid and took from Go and TypeScript. None that was told "refused" or "not ordered" was debited.
