# The roster names the banks

**Problem.** Each desk listed its banks in its own chain. A wallet cannot choose the desk that passes its payment on. With a deposit of 1,000 and
a cash-out of 700 through two desks, of which one listed the bank, 300 stayed owed to the bank's key. The total was 600 and not 300, and
the key could spend that money again after settling it outside.

| option | verdict |
| --- | --- |
| Desks tell each other their lists. | One desk could then make every other believe a sender. A desk that is offline hears late. |
| A wallet marks its payment as a cash-out. | The wallet's word would decide what leaves the treasury, and a desk's own payments stay wrong. |
| The roster names the banks. | Chosen. It has one order, a threshold, and every desk follows it already. Operators now see the banks' addresses. |

Only the last was built, and nothing was timed. A desk's own list still makes payouts at that desk, so a treasury that names no bank keeps the
fault. No desk can know what a colleague lists, so the command that lists a sender says so.

## Desks learn of a change at different times

I first planned to turn each debt to a new bank into a payout, in the transition that carries the roster. That fails twice. The note that the bank holds
says that it is no payout, so its return would find no debt and be dropped. And a desk that is offline converts nothing.

So the record stays, and the roster decides what it means: a debt to a bank covers a return, cannot be spent, and is not disclosed. A payment in the moment
of the change then ends the same either way. It follows that a removed bank must not become a wallet again, or those debts would revive. So the roster keeps former banks, and
operators refuse an amendment that forgets one. The price is that a wallet which is named by mistake is paid out for good. `sign` says that.

Three wrong guesses followed, each found by a test from outside:

| Guess | What happened | Rule now |
| --- | --- | --- |
| The latest roster can say what any debt means. | A saved root totalled 1,000, and 500 once a wallet that had since spent its 500 became a bank. | A root names no roster, but each transition does. A debt is paid out from the desk's first transition that follows that roster. So an idle desk discloses it until it next writes. |
| Wallets' payments are too many to read the roster for, and the read every 2 s will do. | A paused desk woke, and passed on what a bank had paid 10 s after it was named. | A desk reads the roster once for each page with money from outside, after fetching it. That is one more round trip a page, which was not timed. |
| Any note of a bank is a deposit. | The new bank's refused payment came back, and its second went straight to the shop, which credited it. | A bank deposits by a direct note, or as another treasury's desk. Its own balance is what was paid out, and buys nothing. |

The transition that passes a payment on names the roster that it was judged by. So no chain can show one debt as both paid out and spent, whatever the clocks say.

A removal overrides each desk's own list, and `anyone` too. A bank is mostly removed because its key is stolen, and older desks still list it.
