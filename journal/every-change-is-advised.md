# No account changes without its advice

## The problem

Operators refuse a whole transition that has a note for a full mailbox. So a teller changed the account, and omitted the advice. 1,501 credits left 501 rows of history.
`fate` and the guard `seen` go by that history. Two patches made up for it: one held statement for each account, and a spare address at which an order could get its verdict.

## The rule

While a wallet's mailbox is full, payments to it go back, and its orders and inquiries are dropped, so they stay in doubt. What is left cannot be turned down:
a return, a recall and a sweep. Their advices are held, one record for each entry. The wallet's own payments and its desks' debts bound those, so a stranger can cause none.

## What failed

The first trial held each advice as it was written. But a wallet believes the advice of its teller's latest transition, so that a thief's numbers outrank nobody.
A held advice leaves in a later transition than newer ones, and would have put the balance back. Three cures were weighed:

| Option | Verdict |
| --- | --- |
| Mark held advices, so that they go by their number | It changes the format, and keeps a second way to rank. |
| Call a mailbox full while anything is held for it | Each order and credit would read one more record. |
| Have an advice state the account as it is when it leaves | Chosen. A repeat's advice does the same, so wallets need no change. It also serves the statements that earlier releases held. |

The economy's oracle keeps the entries that each wallet is owed, checks each advice that is released, and fails a run that ends with one untold.

## The cost

A stranger who keeps a mailbox at its quota delays that wallet's spending until it runs `receive`. The error says so.
Up to 256 advices can wait at the operators before the teller hears of a full mailbox. They come in any order, so a statement in the second after `receive` can lack some.

## A look that forgot a payment

`Collect` rebuilt its view from the chain and the advices that it had fetched, and dropped an answer that `Pay` had heard meanwhile. That answer stayed marked as seen,
so no later look booked it. Rereading only after a race would have left such state folders wrong. So each look books every waiting advice, from its stored gist,
and every answer that its fetch can have missed. TypeScript keeps no view between looks, and had no such fault.
