# After a clean stop, a node was ready with none of what it had missed

**Found by** a model that tested the core. `node ready` passed, and failed again 8 s later for owed history.

**Cause.** A start compares its replicas with a majority, but leaves out those that do not vote yet, since they catch up. One with the mark of a clean stop gets its vote back with no catch-up.

**Fix.** It is compared once it votes, as one with a durable counter already was.

**Test.** `TestAfterACleanStopANodeIsLevelOnlyWithWhatItMissed`.

**Cost.** After a clean stop, `/readyz` passes and clients return as late as after a kill.
