# A node that started on a hung disk said that it was healthy

**Found by** a model that tested the operators' tools, with a frozen file system. `/healthz` stayed at 200 and `noterelay_disk_hung` at 0, so no alert named the disk.

**Cause.** Both asked the loop how long its sync had taken, and there is no loop until the store is open.

**Fix.** While no store is open, the process writes and reads a small file each second. The time that this has waited takes the place of the sync's. A model that tested this fix hung the disk of the durable counter instead, so that one is tried too.

**Rejected.** A limit on the time to open. A large store would be restarted for ever.

**Tests.** `TestADiskThatHangsAtTheStartIsUnhealthy` and `TestATouchWaitsForTheDurableCountersDiskToo`.

**Cost.** None.
