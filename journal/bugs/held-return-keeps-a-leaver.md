# A held return kept a desk that had handed over

**Found by.** A model that tested the clients, by reading.

**How it showed.** A desk held a return for a stranger's full mailbox, and handed over. It could not leave until the stranger made room, and until then its wallets could not spend.

**Cause.** Only the last step of leaving looked for held returns, and a hand-over cannot be undone.

**Fix.** `hand-over` looks before it gives anything away, and the desk then goes on as before. It first stops its intake, and sends the returns that wait only for its token's rate.

**Tests.** `TestADeskThatHoldsAReturnHandsNothingOver` and `TestAHandOverFirstSendsWhatWaitsForTheTokensRate`.

**What failed.** A model that tested the first fix found two faults. It refused for any held return, so a forger's flood kept a desk from handing over. And it let a desk leave with
the word that a direct note was not credited, so the sender's `fate` said `consumed`.

**What was left.** A payer whose mailbox stayed full kept that desk from leaving, until [a later fix](full-mailbox-keeps-a-desk-from-leaving.md), which replaced the first test.

**Cost.** `hand-over` takes as long as sending the others does, and wallets' payments wait meanwhile.
