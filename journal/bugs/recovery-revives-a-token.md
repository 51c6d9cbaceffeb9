# A recovery from three lost disks revived a revoked token

**Found by** a model testing the operator's tools. The token was revoked while the other two operators were down.

**Cause.** A revocation is a write on three disks like any other, and the runbook had nobody repeat it.

**Fix.** The runbook's recovery now does. No node can: the two disks that are left are the same as if nothing had been revoked.

**Test.** `TestKnownARecoveryForgetsARevocation` shows the loss, which only the manual mends.

**Cost.** None.
