# A held return kept a desk that had handed over

**Found by.** A model that tested the clients, by reading.

**How it showed.** A desk held a return for a stranger's full mailbox, and handed over. It could not leave until the stranger made room, and until then its wallets could not spend.

**Cause.** Only the last step of leaving looked for held returns, and a hand-over cannot be undone.

**Fix.** `hand-over` looks before it gives anything away, and the desk then goes on as before. The word that a direct note was not credited holds no money, so it keeps no desk.

**Test.** `TestADeskThatHoldsAReturnHandsNothingOver`.

**What is left.** A payer whose mailbox stays full keeps that desk from leaving. A refund that a desk comes to hold after its hand-over keeps it too, until that wallet collects.

**Cost.** `hand-over` exits with 3 while returns are held.
