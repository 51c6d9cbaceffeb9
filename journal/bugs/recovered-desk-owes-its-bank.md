# A recovered desk's payout became a debt

**Found by.** A model that tested the clients, by reading.

**How it showed.** `pay` to the bank, between `desk recover` and listing the banks again, recorded a debt. The treasury's total was too high, and the bank could spend the money again.

**Cause.** A recovery forgets the list of senders, and only consuming insisted on a new one.

**Fix.** Until it has a new list, the desk refuses a payment to anyone on its last one, and says why. (`client/forgotten.go`)

**Test.** `TestARecoveredDeskOwesItsBankNothingForWantOfAList`.

**Rejected.** Making it a payout: a thief who had listed a wallet would leave that with money which no desk owes. Refusing every payment: a recovery would stop payments that are plainly right.

**Cost.** A writer of such a desk reads the whole chain when it starts, unless it is given a list.
