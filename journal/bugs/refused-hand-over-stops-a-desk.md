# A hand-over is called refused after it has stopped the desk

**Found by** a model that tested the latest fixes. The heir left while the hand-over was sending its held returns. The command exited with 3, yet the desk was leaving, and its wallets could not spend.

**Cause.** The heir was checked only before that wait. And the refusal of the last step's payment passed for a refusal of the whole command.

**Fix.** The heir is checked again after the wait. A hand-over that has begun ends in doubt, and says to hand over again.

**Test.** `TestAHandOverThatHasBegunIsNeverCalledRefused` shows the second half. The first was shown only on real processes.

**Cost.** One more read.
