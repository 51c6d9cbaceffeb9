# A carry-over without the tally of a desk that had left created money

**Found by** a model that fixed the carry-over, following a lead that a desk's share could count twice.

**How it showed.** Under `e5b2282` a desk paid a wallet 10 of its 100, and the wallet spent them at a second desk. Both carried over, which recorded nothing. The second desk left, and the first
repeated `desk tally` and `desk carry-over`. The treasury's total was then 110. With the first run's files it stayed 100.

**Cause.** `Unspent` did without the tally of a desk that had left, so what wallets spent there was not deducted. A sum of 0 uses up no id, so the repeat took effect.

**Fix.** Every desk's tally is needed. One that has left can still make it.

**Wrong guess.** That an heir counts the share of a desk which carried over and then left. The total stayed 100, since the heir's own tally has none of those payments.

**Test.** `TestACarryOverNeedsTheTallyOfADeskThatHasLeft` fails without it. On real processes the repeat is now refused.

**Cost.** A treasury that has lost such a desk's key or folders must write that tally itself.
