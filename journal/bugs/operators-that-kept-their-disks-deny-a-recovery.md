# Operators that kept their disks did not tell of a recovery

**Found by** a model that ran new tests again and again. `TestAVerdictThatARecoveryMayHaveLostAnswersNoRepeat` failed once.

**Cause.** Only a node that merged noted the time, and the others learned it from a feed, which they need not read. In 4 of 8 recoveries,
the two that stayed current said that there had been none. A wallet that asked them trusted a verdict that might be lost.

**Fix.** A node also notes the time when it gives its agreement to a peer that does not vote.

**Test.** `recoverFromThreeLostDisks`, which three tests use, now demands that word of all five at once.

**Cost.** A recovery that is begun and given up also has wallets ask their tellers again.
