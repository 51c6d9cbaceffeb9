# Tests replaced with the rules for duties, passing obstacles and the order of a teller's notes

| test | what changed | what guards its promise now |
| --- | --- | --- |
| `TestAFloodedTellerHoldsNoMoreForLoneKeys` | It demanded that a payment is dropped. | `TestAFloodedTellerDropsNobodysMoney` demands that it comes back. |
| `TestAStrangerWithAFullMailboxCannotFillATeller` | Its junk has no payment from a chain any more, since those are [always held](../bugs/flooded-teller-drops-a-payment.md). | The same test, for the answers that carry no money |
