# A leaver's refused payout was lost

**Found by.** A model that read the project's own records, which admitted it. Another showed it on real processes.

**How it showed.** A desk paid a bank that it listed, and left. The bank turned the payout down, and nobody got the money.

**Cause.** A payout leaves no debt, and the heir cannot check the leaver's tags, which are keyed with its secret. A desk could also leave with no heir after a payout.

**Fix.** A desk adds up its payouts to each bank, and hands those sums over. The heir takes back at most that much, which is what the desk itself could have.
A bounce is held to the same sum, or a bank could return a payout unconsumed, leave, and have it credited twice. The sums are kept apart for each
paying desk, or a bank could return an heir's own payout once by the sum and once by its tag. A desk with such a sum needs an heir to leave.

**Test.** `TestAnHeirTakesBackAPayoutOnlyOnce`, `TestAnHeirIsNotCreditedWithTheBounceOfAPayoutThatCameBack` and `TestADeskWhoseNotesMayComeBackNeedsAnHeir`.

**What is left.** Earlier releases kept no sums. The heir takes their payouts back from a bank that it lists, which could as well deposit the amount, and from no other.
Two cures for that were thought through and not built. Handing over the leaver's list would let those banks mint at the heir, with no way to strike them off.
Adding the sums up afterwards needs each payout's payee and amount, and the chain holds only digests of those. A state folder has them only if it was never trimmed or replaced.

**Cost.** One record for each bank and asset, and one more note in a hand-over. A desk that has made a payout must hand over before it leaves.
