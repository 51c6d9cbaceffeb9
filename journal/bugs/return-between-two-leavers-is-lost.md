# A return between two leavers was lost

**Found by.** A model that read the project's own records, which admitted it. Another showed it on real processes.

**How it showed.** A desk paid another treasury's desk, which turned the payment down. Both left, and the return ended at the second one's heir, who discarded it.

**Cause.** The payer's heir owes that money to the desk that was paid, and would not have taken a return from anyone else. If the second desk named no heir, the
operators had nowhere to send it.

**Fix.** The second heir sends it on [in place of its desk](heir-keeps-a-wallets-refund.md). The payer's heir checks with the operators that this desk has left the
sender's account, and takes the money out of its debt. A desk that has sent a return to another treasury needs an heir to leave.

**Test.** `TestAReturnBetweenTwoLeaversGoesFromHeirToHeir` and `TestADeskWhoseNotesMayComeBackNeedsAnHeir`.

**Cost.** Any desk of a closed desk's treasury can give up what that desk is owed, and not only its heir. That moves a debt and creates nothing, and
it takes one question where following the heirs takes up to 64.
