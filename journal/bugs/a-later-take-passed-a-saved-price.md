# A later take passed a saved price, or a key's replacement

**Found by** testers, on real processes: after one partition, with a node down beside a teller's host, with a teller's full mailbox, and with one frozen node.
Takes got the old price or a stolen key's offer, an order was refused although its wages were saved, and a saved offer was refused as ended.

**Cause.** "Saved" meant the desk's commit, while the note was still on its way. And a replica that has caught up serves its notes lane by lane, which the teller booked as they came.

**Fix.** [The order of a teller's notes](../order-of-a-tellers-notes.md).

**Tests.** `TestATellerBooksPricesAndWagesBeforeTheOrdersThatWaitWithThem`, `TestOrdersTooManyToHoldWaitForTheEndOfTheirPassAndKeepTheirOrder`,
`TestAnOfferAndAPriceAreInDoubtUntilTheirTellerCanGetThem`, and the scenarios in `internal/sim/traps/order_test.go`.
