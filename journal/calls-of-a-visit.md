# The calls of a wallet's visit

**The problem.** Each fix of a wallet's truthfulness added a call to its visits. Counted at a new client, for a wallet whose chain has begun:

| visit | c3bb6bc6 | after that release's fixes | now |
| --- | --- | --- | --- |
| A poll | `Fetch`, `Submit` | The same | `Fetch` |
| A collection | `Fetch`, two `AskStanding`s | `Fetch`, `AskStanding` | `Fetch` |
| A purchase under a drawn id | `Send` and `Await` together | `Ping`, and then those | `Send` and `Await` together |
| What a named id adds | Not counted | Its record, a `Fetch`, and two `ReadChain`s for each writer | The same without the `Fetch` |

The first column is from reading that release. client/calls_test.go pins the last.

## The sign of use

A client remembered the [signs](sign-of-use.md) that it had left, so each new client submitted them again.

| Option | Verdict |
| --- | --- |
| Save "left" in the wallet's state | A poll has no state. And a recovery can lose the sign, which would then never be written again. |
| Leave none if the mailbox is empty | Wages that come later could be recalled from a wallet that is in use. |
| **None if the chain has begun. Otherwise ask one operator whether the side chain has.** | Chosen. A page has the chain's number anyway. The question needs no login and no majority. |

An operator that lags can only cause a needless write. A key's first use costs one more round trip, and still one transition.
**So this does little for `peak-two-lost`,** where most polls are by wallets that were never seen before. To win that back, the first sign must itself get cheaper.

## Standings in the page

The mark of the last recovery is at every node, so a page carries it. It is fresher there, since a fetch has heard a majority.
Whether advices wait for room is known only to the node with the teller's chain, which need not be the mailbox's.

| Option | Verdict |
| --- | --- |
| The fetch names the teller, and the node answers if it holds both | That fails on any operator with several nodes or loops. |
| The mailbox's node remembers what it declined | Only the operator that delivers has declined anything. |
| **The writer's node tells the mailbox's at each try, which flags its pages for a minute** | Chosen. Only a flagged page, or a large mailbox, makes the wallet ask as before. |

The flag is one operator's word, as the answer was. It is missing for one retry after the mailbox's node restarts, and while that operator's node for the teller is down.
A mailbox with 128 KiB waiting is asked about regardless, so the gap is a smaller quota, or the seconds after a `receive`.

## The time of an order

Waiting for the `Welcome` in place of a `Pong` saves nothing, since both come in the round trip that could have carried the order.
So a client that has heard no node dates the order by its own clock, and marks the `Send` as guessed. A node declines that unless the date is within 5 s of the network's time,
which is when the client would have kept its own clock anyway. A wrong clock costs what every clock did before, and a second sealing.

One case is weaker. If a clock is fast, and a node freezes with the order unread for just that long, it takes the order on waking, and the deadline is late by as much.
The id still pays once. The TypeScript client never guesses, and waits for nothing: it reads its chain before each order, and so knows the time.

## Named ids

A payment looked at the mailbox only to learn that the key is no desk's. The head of the chain says that. A chain that has begun outside any account stays there,
so a writer reads it once. An empty chain is read for each payment, since the key may yet join.

## What it gains, and why settling was slow

`wallets-two-lost`, cut to 50,000 wallets, ran three times in turn on 32 quiet cores, with ten for the nodes. Every note was acknowledged, with no violation.
Its connections stay open and its ids are drawn, so this times the sign and the page together, and neither of the others.

| | before | after |
| --- | --- | --- |
| Nodes' CPU a note, µs | 444, 429, 428 | 407, 418, 414 |
| Settling's p99, s | 19.4, 13.0, 17.3 | 18.4, 8.5, 5.0 |
| Of that, collections queued in the load, s | 17.0, 10.5, 14.9 | 12.5, 5.3, 2.1 |
| Calls declined as overloaded, thousands | 167, 140, 153 | 138, 102, 72 |
| Purchases' p99, s | 6.6, 3.7, 6.5 | 6.9, 4.5, 2.7 |
| Worst window, ms | 2,023, 1,366, 1,556 | 3,681, 1,013, 706 |
| Seconds waited for the host | 12, 7, 11 | 45, 14, 5 |

Settling is the wallets' collections, and most of their time is a queue. The survivors are full and decline reads, each collection then keeps one of the load's 4,096 places for longer, and the rest wait.
So a few percent of the nodes' work move it by many seconds. c3bb6bc6 added two calls to each of 5,000 collections a second, and a `Submit` to each of 1,000 polls. Without them the quietest run is back at the 5 s of 31ef0d4c.
That makes them the likely cause, but the two releases were not bisected, and the run that its host starved gained nothing. The nodes are still overloaded here.

Timing each change by itself failed. On a shared machine, equal runs of a small workload cost the nodes 451 to 789 µs a note, which hides any gain. Apart, the changes have only their counts of calls.

## What is left in the client

In a profile of `visits`, cut to 2,000 wallets and 500 payments a second, dialling took 22% of the load's CPU, opening notes 15%, enclosing memos 8%, and checking proofs 7%.
The check of the token in `client.New` took 4%. It stays, since it is what rejects a wrong token as bad input. No other item was waste.
