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
