# A node whose disk hung took one revocation, and ignored the rest

**Found by** a model that tested the operators' tools. On a quiet network one node's syncs hung. It shut out the first token that was revoked, and 20 s later still served the second. `/healthz` said 200.

**Cause.** One lock covered both the list and its saving, so later entries waited behind the sync. Each offer that waited also kept one of the 256 places for peers' questions. The health check watched only the store's syncs.

**Fix.** (`node/serve/revoke.go`) An entry is put in force before the lock for saving is taken. A peer's offer does not queue behind a save: it is answered with what is on disk, and comes again. `/healthz` counts that save too.

**Test.** `TestAHungDiskHoldsUpNoRevocation`, which hangs if offers queue. The script that showed the bug passes.

**What was dropped.** Letting an offer wait until the peer's patience ends. The peer sends a whole list only after an answer, so one that had missed an entry would never have got it.

**Cost.** A peer that offers during a save needs one more offer before it can confirm.
