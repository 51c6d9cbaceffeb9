# The return of a payment of the first release was lost

**Found by** the independent check's upgrade, for a wallet, and by a model that tested the operator's tools, for a desk. The first release recorded no tags, so a return could not show that its payment was made.

- A wallet credited it only from the folder that had paid. A browser or another folder consumed it for nothing.
- A desk never looked in its folder, so it always did.

**Fix.** A wallet takes a trusted desk's word for a return that has no tag, since it would credit that desk's payment too. A desk looks the payment up in its folder, outside its loop, and only for transitions before its first tag, so that forgeries stay cheap. Its return waits in the mailbox until the debt has been carried over, and then settles that debt.

**Considered.** Crediting the desk at once and subtracting the return in the tally. A return between `desk tally` and `desk carry-over` would then be both credited and owed.

**What is left.** Nothing but the paying folder says what a first-release payment held. A desk on another folder leaves the return waiting for that one. The first fix consumed it, which a model that tested the fix showed with a standby. A wallet on another folder, whose payee was a wallet, still consumes the return without credit: a wallet's changes do not show which release wrote them, so any forger could fill its mailbox.

**Tests.** `TestADesksPaymentOfTheFirstReleaseComesBackOnceItIsCarriedOver`, `TestAStandbyLeavesTheReturnOfAPaymentOfTheFirstReleaseWaiting` and `TestAnyFolderOfAWalletTakesADesksWordForAPaymentOfTheFirstRelease` in client.

**Cost.** One more read of the register for each plain return.
