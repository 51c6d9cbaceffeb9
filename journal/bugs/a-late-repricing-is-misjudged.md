# A repricing that passed its offer's old expiry got a false outcome

**Found by** a tester's load, within an hour of 3d60211a. A repricing was refused although takes were filled at its price. Another was saved although one teller of two had released its share.

**Cause.** The desk asked the tellers what was on sale now. It took "at none" for "too late", and "at any" for "in time". But an offer is also gone once it has sold out or outlived its new expiry, and each teller decides for its own share.

**Fix.** Only a teller's release shows that a list came too late (`trading/prolonging.go`). The desk waits until it sees one, or until all that its books say is out is on sale.

| What the tellers' records show | Outcome |
| --- | --- |
| No release, or the new expiry has passed too | Saved |
| A release, and no sale since the repricing was drafted | The desk cancels the other shares. The offer is named as ended, and the call is refused if that is all. |
| A release and a sale | The desk cancels the other shares. In doubt, since the sale may have been at either price. |
| Nothing in time | In doubt |

**Rejected.** Leaving the other shares on sale: an offer that is called ended must not sell, and one that is called saved must be there for every wallet. In doubt for every late list: the repeat of a sold-out offer's repricing is refused, which is the same false answer.

**Left open.** A call that runs out of time before it sees the release leaves the new expiry in the desk's list, so its repeat is not late, and is saved. The cure is a duty: a desk that books a release for an offer it still lists should drop that, and owe the lists. That changes money's rules, so it needs the simulator.

**Cost.** None unless a list arrives after the old expiry, but for reading one record for each prolonged offer.

**Tests.** `client/trades_prolonging_test.go`. `TestARepricingThatCameTooLateSaysThatItsOfferHasEnded` has moved there, and gained a second teller. Its `TestKnown…` shows what is left open.
