# A carry-over without the tally of a desk that had left created money

**Found by** a model that fixed the carry-over, following a lead that a desk's share could count twice.

**How it showed.** Under `e5b2282` a desk paid a wallet 10 of its 100, and the wallet spent them at a second desk. Both carried over, which recorded nothing. The second desk left, and the first
repeated `desk tally` and `desk carry-over`. The treasury's total was then 110. With the first run's files it stayed 100.

**Cause.** `Unspent` did without the tally of a desk that had left, so what wallets spent there was not deducted. A sum of 0 uses up no id, so the repeat took effect.

**Fix.** Every desk's tally is needed, and one that has left can still make it. If it left without carrying over, its heir records that very share with `desk carry-over --for`, from unchanged tallies.
That needs a tally made after the desk left, which lists what it did carry over. (`client/carry_heir.go`)

**What failed.** A model that tested two earlier versions of the fix found these.

- A desk that had joined after the founding could not tally once it had left, since it is told of no amendment. To do without its tally created money. Its chain now shows that it was a desk.
- A desk that left with a bequest could not tally, since `apply` sends that from no folder. A tally now does without a later release's transition that only paid.
- What a leaver had carried over was read from its folders, so a standby's carry-over was owed again. It is now read from the chain.
- Editing the heir's tally. To move all that the leaver had paid there created money if another desk had carried over already. To add only what it still owed deducted spending twice.

**Wrong guess.** That an heir counts the share of a desk which carried over and then left. The total stayed 100, since the heir's own tally has none of those payments.

**What is left.** Only the desk's own heir can record its share, so it must do that before it leaves too (`knownbugs/cases/money/second-heir-cannot-carry-over.sh`).
To follow the heirs could create money, since no tally shows whether the first had recorded it.

**Tests.** `TestACarryOverNeedsTheTallyOfADeskThatHasLeft` and `TestATallyNeedsNoFolderForANewerPayment` fail without it. `TestAnHeirCarriesOverOnceWhatItsDeskHadNot` covers the heir.
On real processes each of those histories now ends with the right total.

**Cost.** One more flag, and a leaver's tally reads its whole chain. A treasury that has lost such a desk's key or folders must write that tally itself.
