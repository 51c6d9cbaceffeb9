# Two browsers, one purchase

**The problem.** With the tellers paused, a user paid 60.00, closed the browser, restored the key in another, and paid again. Both orders were paid.
The page warns of a like payment, but an order that waits in a teller's mailbox shows nowhere that a wallet can read.

**Weighed on paper.**

- *Hear from the teller before ordering.* A teller takes waiting notes in no fixed order, so its answer to an inquiry does not prove that an earlier order has a verdict.
  Two pages that wait for the same teller would also both hear from it, and both pay. And it adds a round trip.
- *Derive the `Ref` from the terms and the history.* Two browsers then repeat one id. But a refusal that only one store knows of moves its next `Ref` away from the other's.
  Two purchases that were both meant would each be called saved, with one paid.
- *Leave a note of the intent in the wallet's own mailbox.* Any `receive` would consume it, and each payment would cost one more note.
- *Have the order name the account's number, or its balance.* Neither needs a record. But with the number a stranger's cents stop every payment, and with the balance a credit hides a debit.

**Chosen.** An order may carry a guard: a random name of its store, and the entry of the last verdict that the store knew of. The teller refuses it if it has since paid
another store's guarded order. That is the client's own check of `seen`, repeated at the one place where it cannot race. It takes one record for each account that has had such an order,
and no round trip. The record has two entries, because a store's own later payment must not hide another's from its older order.

The store counts refusals among its verdicts. So the refusal itself unblocks a store that has lost the advice of the other payment.

**What it leaves.** An order without a guard reads no record and writes none, so the commands' payments cost what they did, and are not noticed while they wait. They have ids.
Two browsers that pay different things during one outage get one refusal, and its browser asks again.
