# A held return could replace another

**Found by** a model that tried a rule which makes two returns of one note.

**Cause.** A held return's key was its recipient and the note that caused it. Every caller was read, and none makes two for one recipient today, so no program could reach the loss.

**Fix.** Holding takes the next free key. A desk now also holds the notice that a wallet's earlier payment came back, which it used to drop if that mailbox was full.

**Tests.** `TestEachReturnThatOneNoteCausesIsHeld`, `TestAWalletWithAFullMailboxStillHearsThatItsEarlierPaymentCameBack`.
