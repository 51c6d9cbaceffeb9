# An order passed its wages, and was refused for good

**Found by** the model that put a teller's notes in order, from reading. A desk's `pay` is saved at its commit, and the note reaches the teller later: a moment as a rule, and seconds if a node dies or the mailbox is full.
A wallet that spent the money meanwhile was refused for a low balance, and its id was used up.

**Fix.** That one refusal needs a fact, `money.MoneyIn`, so the order waits aside. The host asks each member and bank of the roster for its last transition with a note on its way, and waits until that has arrived.
It then reads its own mailbox afresh, which also searches the archive for old notes, and waits until the credits to those wallets are consumed. That wait [is bounded](uncovered-orders-jam-a-teller.md).

| option | why not |
| --- | --- |
| Say saved only once the teller's mailbox has the payment, as for a price | A delivery and a call more for each payment, to spare a rare refusal |
| Wait a second, and then refuse | It is wrong just when it matters, and slows every true refusal. |
| Have the wallet try again | The id has its verdict by then. |
| Ask whether a desk has any note on its way | A desk that pays wages always has. |
| Wait for the follower's next pass | That skips the survey, and may be parked for seconds. |

**Cost.** None for an order that is covered. A refusal takes a call for each member and bank, and two more, in about three round trips. Any stranger can cause that, so a teller's inspections share 200 calls a second.
With 70 members and refusals all the time, each then waits up to 0.4 s. A new flag of `AskStanding` tells a key only of notes to itself.

**Tests.** `TestAnOrderIsNotRefusedForWantOfWagesThatAreOnTheirWay`, and the break "a refusal waits for no money".
