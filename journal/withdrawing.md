# What the page does with a payment that nobody waits for

The page must not pay days after its user gave up. But an order that has left can be paid until its deadline, whatever the page does next. A tester got a payment after "No, leave it".

| Option | Why not |
| --- | --- |
| Wait five minutes in place of one | Each repeat moves the deadline, and the teller's clock decides it. A payment that never left still has no outcome. |
| Call it unpaid once the deadline has passed | The teller may have paid it, and its advice be late or omitted. |
| Let "No" send a withdrawal | The order is usually ahead in the teller's mailbox, so "No" would still pay. |
| **Withdraw unasked, and ask afterwards** | Chosen. |

A withdrawal is the same order with a deadline of 0, which tellers have always answered with the first verdict or a lasting refusal. From the key's own balance it is a claim, and then a refusal in the chain.
So it needed no new message. Both answers to the later question can be honoured: "No" does nothing, and "Pay it now" is a new payment.

The first plan withdrew only orders. But a transition that a minority holds commits at any later claim, so leaving it was as false a choice.

A direct note has no deadline and no judge. It debits nothing, so the page still asks, and says that it cannot be called back.
