# A return that cost more than the loss

**The problem.** On [separate machines](where-the-time-goes-2.md), 20,000 payments a second were carried with two operators lost, and their return collapsed it.
A survivor's sending rose from 55 to 100 MB/s. On one machine [neither returner became level](returns.md) at 15,000 a second.

**The runs** are `wallets-two-lost --thin` at 15,000 a second, on 2 cores a node, with 50,000 wallets and the data in memory. They last 60 s, with a kill at 3 s, a freeze at 7 and the return at 23.
A throwaway build counted each node's messages and their bytes, by kind and peer, before any link shortens them. The machine was shared, and each row is one run. So read the counts, and not the times.

## What the trace showed

| a survivor sent, MB/s | before the return | after it |
| --- | --- | --- |
| Writes and commits to the two that stayed | 42 | 41 |
| Writes and commits to the two that returned | 0 | 39 |
| Pages | 0 | 4 |

**Nine tenths of the extra bytes were live writes, and not the catching up.** Three operators that take all the clients and send to four peers send twice what they sent to two.
Those writes did little. A laggard dropped each transition past a gap, and fetched it again. It kept each run, stored it once the gap was filled, and then swept it away as consumed.

A second of this traffic is about 57 MB as writes to one peer. As pages, some seconds later, it is about 19: the orders are consumed by then, and the outputs delivered.

## The rules

| each adding to the last | extra MB/s from a survivor | level after the return, s; the load ended at 37 |
| --- | --- | --- |
| Before | 43 | 44 and 57 |
| A node that is far behind gets pages alone, until a comparison takes under 0.5 s. Pages rest by the backlog too. | 11 | 40 and 47 |
| Until one takes under 3 s. It ignores gossip meanwhile, and the second node fetches from the first. | 9 | 40 and 45 |
| Pages rest half as long. Links had by then learnt to send an output once, which freed some CPU. | 13 | 22 and 41 |
| Answers to peers do not wait behind a node's chores. | 13 | 25 and 40 |
| A node that is apart offers level peers no feed. The survivors used 1.5 to 1.7 cores before the return, against 1.3 to 1.5 above. | 11 | 39 and 47 |

So **the first returner became level under the load in two runs of the last three, and the second in none.** Survivors with a fifth of their two cores to spare do no better, by design.
The extra bytes are those of the first 15 s. Once a returner is level it is sent writes, and takes clients.

- **Nothing comes twice.** Under 1% of the runs and transitions in pages were copies, and outputs were under 1% of chains' bytes.
- **The second laggard costs the survivors nothing while the first catches up.** They sent it no page, and the first sent it what it fetched.
  Before, its questions waited in their queues, 2,000 to 6,000 at each, and would each have brought a page long after it had the data.
- **A full link shows in no core's time.** On separate machines the loops were half idle, so pages hardly rested. They now also rest for half of the time that writes wait in the majority's queues.
  That rule has a test with a made-up backlog. **No run had a full link.**
- **Wallets came back to a returner on every visit,** since its greeting cleared their memory of its loss. "Not ready" now counts as lost, for 30 s. A wallet that pays once a minute still tries it first, which costs a round trip and the idle returner's time.
  Turning it away at the door was rejected: that answer makes a wallet pause, and three of them end an order.

## Whole workloads

These are of eb7f77b3, which has many other changes too, with real clients on a 32-core machine that ran nothing else. They are all the runs, and none had a violation. Times are p99s in ms.

| | window | purchases in the worst second | level after the return, s | CPU withheld, s |
| --- | --- | --- | --- | --- |
| `wallets-two-lost`, run 1 | 133 | 445 | 15 and 24 | 2.8 |
| Run 2 | 748 | 20,722 | 20 and 29 | 7.1 |
| Run 3 | 809 | 23,050 | 26 and 34 | 35.0 |
| `visits` | 210 | 612 | 8 and 14 | 9.3 |

**Every window misses its goal.** In runs 2 and 3, some purchases from second 25 and 22 on ended only with the load, while verdicts took half a second. That began before the return at 34, and was not traced.
In `visits` receipts took about 125 ms with two lost, and 180 to 260 for eight seconds from the return. Nodes declined 31,769 requests as not ready, and 99.999% of the payments were acknowledged.

One run of `ailing-needed`, on 24 shared cores, saved 1,860 a second from 11 to 22 s, with none for five seconds, and refused 1,131. One earlier run had 2,028 and 4,786. Whether staying apart lengthens that stop is not known.

## Wrong guesses

- That a comparison could get as short as 0.5 s. With 1,024 shards and a busy peer it stayed at 3 to 4 s, and the node hovered a second behind for as long as the load lasted.
  Gossip made that worse, by having it fetch small pages of notes that were about to be consumed.
- That pages were dear. A profile gave them 0.08 of a survivor's core, at a rate that barely passed the growth of the debt.
- That a node with no clients has time for another's pages. The second laggard got nothing from it for 10 s. We blamed the 4,000 sweeps in its one queue of background work, and gave answers their own.
  That did not end it: the survivors were also reading its feed, which listed every chain that they had just sent it. Without that, it served a steady 20 to 40 MB/s.

## Not built

| option | why not |
| --- | --- |
| Keep sending the lanes live, and only the chains by pages | It saves half as much. |
| Go back to live writes when comparisons get no shorter | They get no shorter when the peers have nothing to spare, and writes would cost those more. |
| Serve the laggard with the smaller debt first | The survivors must agree on the order, and only the operators' numbers are the same for all. So under load a node that missed a second waits for a lower one that missed a day, as it did before. |
| Ask for writes shard by shard | One batch has the notes of many shards. |

A node with an empty disk is still sent every write until some of its shards vote.

## Moves

The large run had a move that began 6 s after the return, and lasted 100 s. That run was not repeated, so these causes are from the code. Each now has a test.

| cause | rule |
| --- | --- |
| A source froze once the passes of the copying got no shorter, however long they were. The shard then stood still for as long as one more. | A move by load freezes only after a pass of under 0.5 s. |
| A move waited only for its target to be level. With two operators away, its freeze left the shard without a majority. | It needs a level majority at the other operators, and a target that is not overloaded. It ends if it loses either before the freeze. |
| After a restart, a move for an earlier pin passed for a change of the nodes, and waited for nothing. | A pinned shard always moves by load. |
| Pins were made from the loads of a collapse. | None are made while all the operator's nodes are overloaded. |

To stop all moves in any overload was rejected: one full node beside an idle one is what they are for. A node's loops [were already levelled](many-loops.md) under a lasting load.
