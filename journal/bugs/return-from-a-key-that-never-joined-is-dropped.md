# A desk dropped the return of an earlier release's payment to a key that never joined

**Found by.** A model that read the money rules. Another showed it on real processes.

**How it showed.** A treasury listed a key, which did not join. Release `04f6aac` paid it 300, and the key turned that down as a wallet. The upgraded desk consumed the return as "already spent", and nobody held the money.

**Cause.** That release recorded no debt to any key in the roster. [A later fix](wallet-named-as-a-desk-cannot-spend.md) held such a key's returns to the debt.

**Fix.** For a return from such a key, whose tag matches a transition of an earlier release, the desk reads that transition. If it did not touch the debt to that key, the return
is credited once, and no debt is lowered. An heir has no tags, so there the return [waits until it lists that key](hand-over-leaves-payouts-out.md). (`client/newcomers.go`)

**Test.** `TestAnEarlierReleasesPaymentToAKeyThatNeverJoinedComesBackOnce` and `TestItsReturnWaitsUntilAnHeirListsTheKeyThatNeverJoined`.

**Rejected.** To believe the tag alone. Release `f7033b7` did record that debt, so the key could spend the money and return it too.

**What is left.** If such a key credited the payment, no desk owes it that money, so only keys that list it take it.

**Cost.** One read of the chain for each such return.
