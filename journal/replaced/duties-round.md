# Tests replaced with the rules for duties, passing obstacles and the order of a teller's notes

| test | what changed | what guards its promise now |
| --- | --- | --- |
| `TestAFloodedTellerHoldsNoMoreForLoneKeys` | It demanded that a payment is dropped. | `TestAFloodedTellerDropsNobodysMoney` demands that it comes back. |
| `TestAStrangerWithAFullMailboxCannotFillATeller` | Its junk has no payment from a chain any more, since those are [always held](../bugs/flooded-teller-drops-a-payment.md). | The same test, for the answers that carry no money |
| `TestADeskIsRecoveredOnLowDisksAndConsumes` | `Recover` now returns the key with `ErrOffersMayStand`, since no teller can be told. | The same test, which demands that error, and that the key consumes |
| The tester's script `stolen-keys-offer-outlives-a-recovery-on-low-disks.sh` | It demanded that `desk recover` exits with 0 on full disks, which would be a false "saved". A copy demands 4 and the key's file, and is otherwise the same. | `TestAStolenKeysOfferEndsOnceTheDisksHaveRoom` |
