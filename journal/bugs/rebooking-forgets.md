# Rebooking forgot a take's flow, a request's payer and the day's limit

Found by the testers of release 0.7, on separate processes. No random test could meet these, since the simulator's twin always had every row and every note (K74).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Both legs of a trade were paid, yet the close wrote the take off, and no later close met `--expect`. Its repeat said that the note was lost. | The teller waited for the take to come again, and counted no flow until then. But a mailbox is lost with its chain. | A desk's own leg counts as the flow of its take, or of that part of its offer. A deal that has ended is not called lost. |
| A sale named the wallet that was paid back. | All who pay one request share a `Ref`, and a survivor went by that alone. | It goes by its payer too. |
| Not reported: of three lost payments of one request only one was rebooked, so the others were paid again. So were their returns. | The same | The same |
| A wallet paid 800 with a daily limit of 500. | A rebooked payment was not counted. | It counts on the day of the rebooking, for a wallet and for a desk. |

**Why only the desk's own leg counts.** The first design counted the take's flow from either leg. But if the taker has lost its debit too, the teller then says that it got more than was paid, and every close is disputed for good.
A desk that holds a leg has kept all that came earlier in its shard, and so the debit.

**Why no plain return counts.** The cure that was proposed did the same for each returned payment. But that return may have waited in the register for a transition that survived, and a teller's may answer a recall, which brought no money.
A row shows neither, and a false flow disputes every later close. So such a payment, if it is lost with its mailbox, is still written off and shown as an opening position.

**A wholly sold offer** leaves two members with equal sums and different counts. The close used to wait for that note for ever, since it measured only assets that differ. It now measures one, and finds 0.

**Tests.** The last three in `client/reconcile_parties_test.go`, and new twins in `internal/sim/economy`, with seven deliberate breaks.
The twin that loses its mailbox failed at once on the first version, which skipped a leg that the other leg had made again.
