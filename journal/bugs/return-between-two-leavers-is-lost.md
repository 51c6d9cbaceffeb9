# A return between two leavers was lost

**Found by.** A model that read the project's own records, which admitted it. Another showed it on real processes.

**How it showed.** A desk paid another treasury's desk, which turned the payment down. Both left, and the return ended at the second one's heir, who discarded it.

**Cause.** The payer's heir owes that money to the desk that was paid, and would not have taken a return from anyone else. If the second desk named no heir, the
operators had nowhere to send it.

**Fix.** The second heir sends it on [in place of its desk](heir-keeps-a-wallets-refund.md). The payer's heir checks with the operators that this desk has left the
sender's account with the sender among its heirs, and takes the money out of its debt. A desk that has sent a return to another treasury [names an heir](refused-payout-of-a-leaver-is-lost.md) as it leaves.

**Test.** `TestAReturnBetweenTwoLeaversGoesFromHeirToHeir` and `TestAnEmptyDeskNamesAnHeirForAReturnThatComesBack`.

**Wrong guess.** At first any desk of that treasury would do, which [let it steal](stranger-steals-a-bounce.md).

**A lead that was not a bug.** A leaving heir consumes no inherited bounce, so such a return, which waits behind one, looked as if it might keep that heir for ever. In a run on five nodes with both waiting,
the heir left, and its own heir got both amounts. A leaver does not consume that return either, and it goes back to be sent on.

**Cost.** One question for each closed desk in the line of heirs, for each page of notes.
