# An outage closed a bank's return for good

[The independent check](../promises-checked.md) found the first two of these, and a newcomer who followed the banks' guide found the third.

**A return or a settlement that met an outage was refused for ever.** A writer may close the id of a payment that it gave up on, and tells its caller to choose another. A bank cannot, since that id follows from the payout. 41 of 1,185 payouts were stuck so.
Now no delay closes such an id, also under `PrivateIDs`, which a third reader found missing. A verdict still does.
My first fix treated these ids like those of carry-overs, which nothing closes, and a second reader found two wrong answers in it. A replaced service refused a settlement from its stale draft, though its standby had saved it. And any desk's refused payment under such an id could later pay.
`TestAPayoutIsStillAnsweredAfterATryThatAnOutageEnded` fails without it. Its first version stopped three operators and passed on the old code. The fault showed only when they were frozen, and the others had time to say that they lacked a majority.

**A mistaken try hid a recovered wallet's payment.** The new key tried other terms under an id that the old key had paid. The teller refused that, but the new key's record of it stood, so the true payment's repeat was told to choose a new id. That would have paid twice.
An earlier key's record of a payment with the same terms now outranks it, in Go and TypeScript. Only Go's half has a test, in `TestAStolenWalletIsRecoveredFromItsWords`.

**A bank's first deposit to a wallet raised the alarm for uncredited notes.** The note was a teller's advice, which carries no money. Advices no longer count.
