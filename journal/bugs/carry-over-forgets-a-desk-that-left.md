# A carry-over without the tally of a desk that had left created money

**Found by** a model that fixed the carry-over, following a lead that a desk's share could count twice.

**How it showed.** Under `e5b2282` a desk paid a wallet 10 of its 100, and the wallet spent them at a second desk. Both carried over, which recorded nothing. The second desk left, and the first
repeated `desk tally` and `desk carry-over`. The treasury's total was then 110. With the first run's files it stayed 100.

**Cause.** `Unspent` did without the tally of a desk that had left, so what wallets spent there was not deducted. A sum of 0 uses up no id, so the repeat took effect.

**Fix.** The tally of a founder that has left is needed too. Its key can still make that.

**What failed.** A model that tested the first fix found three faults in it.

- It asked for the tally of a desk that had joined later and left, which can no longer read the account. That one is optional again, as it never ran the first release. What it credited from a wallet that it listed is then not deducted.
- A desk that left with a bequest could not tally, since `apply` sends that from no folder. A tally now does without a later release's transition that only paid.
- The manual said to move all that a leaver had paid to its heir's tally. If another desk had carried over already, spent money was owed again. It says again to add only what the leaver still owed.
  With the leaver's tally present, spending can be deducted from that sum a second time, so the debt can fall short.

**Wrong guess.** That an heir counts the share of a desk which carried over and then left. The total stayed 100, since the heir's own tally has none of those payments.

**Test.** `TestACarryOverNeedsTheTallyOfADeskThatHasLeft` fails without it. `TestACarryOverNeedsNoTallyOfALaterDeskThatHasLeft` and `TestATallyNeedsNoFolderForANewerPayment` fail with the first fix. On real processes the repeat is now refused.

**Cost.** A treasury that has lost such a desk's key or folders must write that tally itself.
