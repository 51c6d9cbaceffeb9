# A saved deposit to an abandoned desk stayed in doubt

**Found by** a model testing the clients, which repeated it from a second folder.

**Cause.** Any note that a closed desk held was in doubt, since a desk that hands over has consumed all that were saved.

**Fix.** A desk that never began to leave promised no such thing, so what a majority holds for it is saved. One that was abandoned while leaving looks to a sender like one that left in good order, so there the doubt stays.

**Test.** `TestADepositThatAClosedDeskHoldsIsSavedOnlyIfThatWasAbandoned`.

**Cost.** None.
