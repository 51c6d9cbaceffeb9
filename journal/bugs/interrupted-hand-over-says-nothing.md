# An interrupted hand-over did not say that the desk was leaving

**Found by.** A model that tested the clients.

**How it showed.** After Ctrl-C, `hand-over` printed "interrupt signal received" and exited with 1. The desk's chain already said that it was leaving, so it took no payments and its wallets could not spend.

**Cause.** Only a refusal of one of its steps was turned into "partly done". Every other error came back bare.

**Fix.** From the step that states the leaving on, every error is in doubt, says what that means for the desk, and says to hand over again. Only a check that turns the hand-over down, and has taken the statement back, does not.
An interrupted `apply` of a leaving desk says the same.

**Test.** `TestAnInterruptedHandOverSaysThatTheDeskIsLeaving`. On real processes, interrupts at six moments gave status 1 before that step, and 4 after it.

**Rejected.** Taking the statement back on an interrupt. A kill would skip that, and it is wrong once any record has gone to the heir.

**Cost.** None.
