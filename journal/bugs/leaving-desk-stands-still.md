# A leaving desk stood still for a stale signature, or for full disks

**Found by** a model trying the suspected faults. `apply` ended in doubt, and the desk took no payments.

**Cause.** The desk made its final transition before anyone had judged the signatures. And a refusal of its last answer for full disks was taken for an outage.

**Fix.** It first asks whether each signer's key is still in use. It leaves without a last answer if the disks are full, as the manual says.

**Test.** `TestADeskDoesNotStandStillForAReplacedKeysSignature`, `TestFullDisksDoNotKeepAnAuditedDeskFromLeaving`.

**Cost.** One question for each signature. A recovery during `apply` itself still takes a repeat without that signature.
