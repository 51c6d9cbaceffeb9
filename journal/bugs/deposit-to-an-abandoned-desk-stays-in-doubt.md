# A saved deposit to an abandoned desk stayed in doubt

**Found by** a model testing the clients, which repeated it from a second folder.

**Cause.** Any note that a closed desk held was in doubt, since a desk that hands over has consumed all that were saved.

**Fix.** A desk that never began to leave promised no such thing, so what a majority holds for it is saved. One that was abandoned while leaving looks to a sender like one that left in good order, so there the doubt stays.

**Test.** `TestADepositThatAClosedDeskHoldsIsSavedOnlyIfThatWasAbandoned`.

**Cost.** None.

**Still open** (`TestKnownASavedDepositToADeskThatWasAbandonedWhileLeavingIsInDoubt`). A sender learns only that the desk stated its leaving, is closed, and holds the note. That is also true of a note which
reached a majority after the desk's last look, and [calling that saved](doubtful-deposit-to-a-leaver-is-called-saved.md) was a bug. So no client can mend it. The roster would have to say that a desk was abandoned.

A note that only a minority held could be [refused, and then spread](refused-deposit-to-an-abandoned-desk-is-called-saved.md).
