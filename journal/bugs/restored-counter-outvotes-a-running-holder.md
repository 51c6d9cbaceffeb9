# A machine restored with its counter outvoted a running operator that had the write

**Found by** a model that checked [the argument](../limits-of-copies.md) that old disks cannot be told, in the simulator.

**Cause.** After a power cut of all, a replica with a durable counter voted after 2 s, and fetched what it had missed afterwards. With four operators up, three that lacked a write could be a majority meanwhile.

**Fix.** Where more than a bare majority answers, it first merges what each sound peer holds.

**What failed.** A model that tested this filled two disks. They could not merge, so four operators did not resume where three would have. A full disk now votes as before.

**Tests.** `TestAMachineRestoredWithItsCounterMergesAllThatRunningPeersHold` and `TestFourDurableCountersResumeThoughTwoDisksAreFull`.

**Cost.** In that case writes resume only once three have caught up with all the others, so a slow fourth delays them.
