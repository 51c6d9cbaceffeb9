# The promises, checked with trades, recovered wallets and sealed visits

[The independent check](independent-check.md) has no trades, no bank's service and no recovery words, and only its direct notes use sealed visits.
So a model that wrote none of the code made the list afresh, from the project's five promises and from the pages on
[promises](../docs/promises.md), [money](../docs/money.md), [trading](../docs/trading.md), [wallets](../docs/wallets.md), [apps](../docs/apps.md) and [banks](../docs/banks.md).
It then recorded clients' requests under faults, and checked the record. Its driver and checker share no code with the repository's, and are not in it.

## The record

Five nodes of one or three loops, two hosts of three tellers, three desks and a bank run as processes. History goes to the archives after 30 s. Up to about 65 new requests and 11 reads a second last 150 s.

| who | what they do |
| --- | --- |
| 36 wallets | Pay wallets, desks and the bank, and make, take and cancel offers. Each try has a new client: Go over UDP or TCP, TypeScript over `POST`, or `pay`. A quarter of Go's tries give up after 0.3 s. Ids are drawn or given. |
| 24 of those | Get words, and are recovered while they trade, many of them several times. The earlier key spends before, during and after that. |
| New wallets | Are paid enough for one purchase, and make four at once. |
| Desks, by their API | Pay, offer, reprice, cancel and take. Their software follows the events, and moves the bookmark. |
| The bank, by its API | Deposits, sometimes over the tellers' limit. It settles or returns each payout, or both. |
| All of them | Repeat what is in doubt, and ended requests of any age, often from another client. They send one id twice at once, with the same terms or others. Wallets abandon some requests in doubt. |

One or two operators at a time are killed, paused, stopped, wiped, rebooted with no stop, or restarted with other loops. Sometimes two return and two others fail within a second. Once, three are away for 15 s.
Meanwhile the tellers' hosts, the desks and the bank are killed and paused, and lose their folders.

In the end all is drained and two operators are killed. The other three give every statement and balance to an empty folder, every chain, a close and an audit.
Each amount is used once, so the checker can work out from the requests alone what each statement must hold. Any other row that moves money is a fault.

## The list

"Not here" means that this record does not try it. [The independent check](independent-check.md#what-the-manual-promises) covers those that are marked †.

| promise | how the record checks it |
| --- | --- |
| **The five** | |
| What is saved survives any minority of crashes, and two lost disks. | Each saved request is in both parties' statements, as three operators give them. |
| It survives all five losing power. | Not here: a killed process loses no unsynced write. † |
| A note arrives at least once, and counts at most once. | Each payment has one row at each end. No money waits in a desk's or the bank's mailbox afterwards. |
| A payment arrives if and only if it commits, even if its payer dies. | Each has both ends or neither, also if it was abandoned in doubt. |
| Any operator's read has every note that was saved before. | A wallet's balance counts each change that Go had called saved. Devices agree at each count. Not for mailboxes. † |
| A chain has no gap or fork. | Members', the bank's and wallets' headers link up from 1. Each event that software saw has that header's hash. |
| That holds for a hostile writer too. | Only for tellers' hosts that fence each other, and for a wallet's several devices. |
| Roots hold only commits, and never go back. | New clients read roots through single operators. Each leaf is in the final chain, and none is below one that was read before. |
| A root counts no money twice. | Only the last close and audit. † |
| Writes go on with any three, and a standby teller takes over in 2 s. | Only that every repeated request ends. No time is judged. † |
| With fewer, writes fail and are never half-applied. | Nothing that begins in the outage is saved in it, and no root is given. What was refused then never happens. |
| A hot mailbox stalls nobody, and 40,000 notes a second are carried. | Not here. See [Performance](../docs/performance.md). |
| Operators read no amount, a liar's harm is limited, and the sizes are limited. | Not here. A record of clients cannot show the first two. |
| **Ids and outcomes** | |
| Refused never takes effect. | No row, whichever client said it and whoever repeated it. |
| One id is one note on any machine, and a repeat gives the first outcome. | No request has two rows, or both outcomes. Repeats have the same `ref`, trade and amount got. |
| Another payment under the id is an error. | At most one of the two is paid, and that one is not called the other's. |
| If every try ended with `ErrNotOrdered`, nothing was paid. | No row. |
| `send` and `pay` share ids, the outbox is safe to repeat, and `fate` is true. | Not here. † |
| **Money** | |
| Balances add up to deposits less payouts. | For each asset, the record's total, the sum of the balances and the close's total are equal. |
| A teller pays a whole order or none, and no more than the wallet has. | Of four purchases at most one is paid. No overdraft is paid, no running balance is negative, and no funded payment is called an overdraft. |
| Any number of devices pay at once, and each lists the history. | Each final balance equals the record's, the sum of its statement, and its teller's figure. |
| Payer and payee see one `ref`. | Answers and rows agree wherever they have one. [One kind of row has none](#what-it-found). |
| A desk's software hears of each payment, even after a lost folder. | Each is in an event. The events' numbers skip only to one that is marked `paid_elsewhere` or `rebuilt`. |
| Forged money goes back, and an unclaimed payment can be recalled. | Not here. † |
| Several treasuries, own balances, full mailboxes, freezes, limits and locked keys | Not here. |
| **Trades** | |
| Both legs are paid, or neither. | The taker's debit, its credit and the maker's credit are all there with one `trade_id`, or none is. A desk's refused take comes back. |
| The taker gets the present price, rounded down, and at least its least. | The amount is that of a price which the maker had quoted, is at least the least, and is what the answer said. Which quote was the present one is not judged. |
| An offer sells no more than its amount, and the rest comes back. | What was offered is exactly what was sold and released. |
| A saved cancel, or the expiry, ends it. | No take that began later is filled. The expiry is allowed the clocks' 7 s. |
| A maker may be offline. | Desks are killed with offers open, and wallets stay in no visit. |
| Whole offers, named takers, and the most open offers | Not here. |
| **Recovery words** | |
| The address, the balance, the history and the ids stay. | The newest key's statement has every earlier key's rows, and its balance is the record's. It repeats their ids, and none pays again. |
| No earlier key can spend. | No payment, take or offer that one began after a saved recovery takes effect. |
| The same words work again. | Wallets are recovered several times, and earlier keys of any age try to spend. |
| Open offers are cancelled, and their money comes back. | Only that the money comes back by the end, when every offer is cancelled anyway. |
| A freeze and limits stay. All that holds after a recovery of the operators. | Not here. |
| **Sealed visits** | |
| A call arrives at most once, and "refused" stays true. | All of the above, while nodes restart and freeze under wallets that hold their passes. |
| A copied or held-back packet does no harm. | Not here. † |
| Gateways, balancers and lossy lines | Not here. |
| **Banks** | |
| A deposit's id is credited once. One over the limit is declined, once. | One row at its payee, or one `declined` at the bank, as its amount demands. |
| A payout is settled once, and goes back whole and once. | The payer's and the bank's rows match the bank's saved requests. |
| A bank with an empty folder knows every id and payout. | It loses its folder in some runs. No settlement or return may be refused, unless the payout was returned first. |
| `bank match`, and removed banks | Not here. |

Members, keys of desks and tellers, operators' seats, reboots and upgrades are promised on other pages. [The independent check](independent-check.md#what-the-manual-promises) lists those.

## The checker bites

Each run's record is then doctored in 28 ways, one at a time, and the check that is meant for each must catch it. They include a lost or doubled payment, a false refusal, a double spend,
each missing leg, a price that is one unit worse, an earlier key that spends, a short recovered history, a stale balance, a gap, a fork, and a root that goes back. No broken build was tried.

## What it found

**No run lost, doubled or forked anything, or filled half a trade.** Two promises were broken, and each break was then repeated by a short script, which passes without its trigger.

| fault, as at `446b6335` | how to see it |
| --- | --- |
| **A bank's return or settlement that meets an outage or an overload is refused for ever.** The refusal closes its id, which comes from the payout, so the bank cannot choose another. It left 41 of 1,185 payouts neither settled nor returned in two runs, all of them desks'. | Pause three operators for 12 s, and post eight returns a second apart. With all five up again, all eight are refused. |
| **After a recovery from words, another payment under an old id spoils the repeat of the one that was paid.** That repeat is told to choose a new id, which would pay twice. The new key passes over an earlier key's record that has other terms, and binds the id to the wrong ones. | Pay 70 under an id, and recover. Pay 71 under it, and then 70. |
| A desk's `paid` row has no `ref` if it comes from the chain, although the manual says to match the two ends by that. It has its `id`. Release 0.6 does the same. | Pay, and ask for the statement with an empty state folder. |

The runs shared eight cores with much other work, so they say nothing of speed, and far more tries ended in doubt than the faults alone would cause.

| commit | seed | requests | answers | fills | recoveries | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `446b6335` | 1 and 2, together | 20,465 | 31,659 | 204 | 26 | The drain did not finish. Both show the first fault, and one the second. |
| `5c93315f` | 3 | 4,706 | 8,969 | 149 | 19 | Both faults. The drain left five offers open, and the balances were short by just their sum. One paused host was ended by a `SIGHUP` that the driver did not send. |
| `5c93315f` | 4 | 5,051 | 7,968 | 346 | 36 | All checks hold but the second fault's. |
| `85fec154` | 5 | 9,724 | 12,312 | 697 | 52 | All hold. Neither fault was fixed yet, so one run can miss both. |
| `e4ac692b`, after the last fix | 6 | 11,337 | 14,322 | 880 | 63 | All hold. [Both faults are fixed](bugs/an-outage-closed-a-banks-return.md), and their two scripts pass. The author of those fixes started this run, with the checker unchanged. |

The driver and the checker began with four wrong guesses, which were mended after the first two runs. Each is followed by the truth:

- A deposit that is saved can be spent at once. It is only on its way, so the load now waits for the balances.
- Events' numbers have no gaps. After a lost folder they do, and the event is marked.
- A wallet's statement is in its account's order. Rows of one transition are not, so a running sum can dip below zero. The teller's figures never did.
- "Another payment's id" is never said of the one that was paid. A device that was given both payments under one id goes by the first that it stored.
