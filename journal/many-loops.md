# Many loops in one node

[docs/internals/loops.md](../docs/internals/loops.md) says how it works, and [loops-as-one-node.md](loops-as-one-node.md) how such a node shows itself to its operator.

## The problem

With two operators lost, a node began to decline calls at 15,000 to 20,000 payments a second, while it used 3 of its 8 cores. Its one loop was full.
A payment took 46 to 66 µs of that loop, and no single saving gave over a tenth of it.

## The options

| option | finding |
| --- | --- |
| One loop with less on it | 27,000 a second with every saving that was tried, some of them only stand-ins. |
| Several processes on one machine | They held 40,000, at 189 and 207 µs a payment, against 148 and 159 in one process. Each also needs its own ports, settings and service. |
| Several loops over one log and one signature | Not built. It needs a new store format and joined rounds. Making rounds four times rarer bounds its gain at 9% of the CPU. |
| **Whole nodes in one process** | Chosen. Outputs, bounces, roots and rosters cross shards, and each already had a message between siblings. No rule of voting changes. |

Those figures are a prototype's, on `c3bb6bc6`, with a load that seals nothing. On a quiet machine, with three operators of 8 cores and two lost, it gave these ack p99s in two runs each:

| payments a second | 1 loop | 4 loops |
| --- | --- | --- |
| 20,000 | 143 and 116 ms, and thousands of calls declined | 18 and 16 ms |
| 30,000 | 177 and 163 ms, and about 500,000 declined | 21 and 20 ms |
| 40,000 | | 37 and 38 ms, and thousands declined with two cores idle |

One operator alone on 10 cores held 15,000 with one loop, 30,000 with two, and 50,000 with four or eight. Four loops cost 19% more CPU at 10,000 a second.
So a node takes one loop for every two cores. The prototype had one admission queue for all loops, which is why it declined calls with cores idle. Here each loop has its own.

## Measured

These ran `wallets-two-lost --thin`, cut to 10 s and 10,000 wallets, with one operator and no faults. Each is one run, with no violation.
Other work filled the machine, so the times say little, and the CPU figures are rough.

| cores | offered a second | loops | acknowledged a second | ack p99, ms | µs a payment |
| --- | --- | --- | --- | --- | --- |
| 4 | 10,000 | 1 | 9,983 | 73 | 126 |
| 4 | 10,000 | 2 | 9,980 | 156 | 155 |
| 4 | 10,000 | 4 | 9,984 | 120 | 164 |

So below the rate that fills one loop, further loops only cost: a quarter more CPU for the second.

Six runs offered 40,000 a second to one operator on 8 cores. The node got under 3 of them, and no run held the rate, so they do not show what binds.
Every payment was acknowledged in the end, with no violation. Settling took 21 and 36 s with one loop, 27 and 20 s with two, and 6 and 11 s with four.
Seven runs with two of five operators lost, at 15,000 and 20,000 a second, were as starved, and the order of the counts changed from run to run.
**So the rates that this code holds with 1, 2 and 4 loops are still to be measured on a quiet machine:**

```text
noterelay bench workloads/wallets-two-lost.json --thin --rate 40000 --server-cpus 0-24 --client-cpus 25-31 --loops 4
```

### At the peak, on a quiet machine

`wallets-two-lost --thin --rate 40000` ran whole, with 5 cores a node and 7 for the load, three times in turn. `f0078957` has one loop, and `15e29097` chose two.
All 1,798,959 payments were acknowledged in each run, with no violation.

| | window, s | purchases' p99, s | wallets' calls that failed | the load's lag at the p99, s | busiest node's cores |
| --- | --- | --- | --- | --- | --- |
| One loop | 6.6, 1.0, 2.7 | 11.5, 7.6, 8.2 | 4,482, 187, 3,434 | 0.8, 0.2, 0.6 | 3.1, 3.0, 3.0 |
| Two loops | 10.8, 10.8, 11.6 | 29.0, 13.0, 16.7 | 284,842, 163,999, 211,144 | 1.5, 2.5, 1.7 | 3.0, 3.5, 3.5 |

Both miss the goals of 0.1 and 0.5 s, and **two loops did worse than one.** With two, notes that were due in seconds 4 to 7 waited 10 s, before any fault.
But the load's own cores were full in all six runs, so these do not say what the nodes hold.

One more run of each had 12 cores for the load and 4 a node, 50,000 wallets, 10 s and no lost operator. Other tests shared four of the load's cores. Its lag was then under 10 ms, and the wait of 10 s was gone.
One loop had a window of 237 ms at 350 µs a payment, and two had 337 ms at 399 µs. No node used over 3.3 cores.

So no run has yet shown a gain from the loops. The next steps are to give the load enough cores, to time 1 to 4 loops with two operators lost, and to trace what declines calls while cores are idle.
[full-loops.md](full-loops.md) takes those steps, and changes the default to one loop for every three cores.

## Choices

| question | choice | the rival, and why it lost |
| --- | --- | --- |
| What is per loop? | Only the Core, the store, the counter, the links and the admission queue. | The prototype gave each loop a whole node's gossip, table and files. Retiring would then be several steps that a crash can part, and every report would need the loops to ask each other. |
| How is a loop named? | By bits of the node's number, so anyone can tell its node. | A drawn number needs a table that a wiped disk has lost. The price: a node that an earlier `node add` numbered above 250 million keeps one loop, and new numbers are drawn from a range an eighth as wide. |
| Where does a shard go? | To a node, and then to a loop. | Hashing over all loops would move shards between machines whenever one restarts with other cores, and the first node to upgrade would take four shares. |
| What if there are fewer cores? | The surplus loops rest, empty. | Retiring them frees a few idle goroutines and files. But a retired number must never return, and the cores may. |
| Who knows the count? | Nobody has to. A loop runs if it has a folder, or if its operator has mail for it. | A file with the count is lost with the disk, and peers would then wait for ever for loops that no process runs. |
| Who parts a `Send`? | The worker. | The first note's loop could forward the rest. But a loop cannot queue forwarded notes, and can only refuse them. |
| What passes by pointer? | Forwarded notes, receipts and the news for roots. | The prototype passed every call and answer. Some hold a transition or an account, which cache their hashes, and they are rare once workers route. |
| When do shards move for load? | After two minutes of uneven load. | The rule between nodes moved shards within 3 s, and the prototype's only long stall came then. |

## What went wrong

- **A node's own loops passed for siblings.** Two rules let an empty node go on once it has heard from a sibling. With several loops it always has, and all may be empty together.
  In the simulator that lost a saved note, when the only copy was on a second node that was down. Both rules now ask for a loop of another node, and two deliberate breaks guard that.
- **The log said "voting" for each loop.** A test that waits for that word, as an administrator would, stopped two other operators while most shards were still catching up. The line now covers the node.
- **A damaged store stayed for good** while two operators were down, since the other loops' shards counted as lacking. A loop now takes their word.
- **A restored ticket kept a shard vacant,** in one simulated run of 650. The heir was put back to the middle of a move, and the table that it shares with the frozen source had missed its last epoch.
  Between two loops that table is never behind the source, so the heir now claims.
- **An upgrade used up all spare room.** A store at 58% of its disk went on moving shards until only the reserve was free, since the first store gives room back late. All five operators then declined notes.
  A move inside a node now leaves half as much free as the node stores. Until there is that room, the shards stay on the loops that have them.
- **A frozen source claimed its own shard,** on a sole node whose loop was held up for a moment. It took a word from before its heir's ticket for a later one, and with three operators up the shard stalled. It now waits, as between nodes.
- **Reading a moving loop as "not voting"** would have sent gateways away from an operator's only node for as long as an upgrade copies its store. This one was found by reading.

## How far the roofline is

The estimated floor is 32 µs a payment at a node, of which 12 are the loop's. Loops save no work: each adds rounds, signatures and fsyncs, and most outputs now cross from one loop to another.
They only let a node spend all its cores. What is left is the work per payment.
