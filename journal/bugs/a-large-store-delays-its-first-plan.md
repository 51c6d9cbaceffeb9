# A node with a large store did nothing for its first 12 s

**Found by** `real-day-short` on separate machines. A killed operator's nodes logged "serving", and "voting" only 11 and 12 s later, though their disks were proven.

**Cause.** The planner weighed the store's tables before its first plan, and again now and then before another. That reads from every table of every shard, and the caches are cold after a start.
Until that plan no replica has orders, so none catches up, and no other operator is asked for its layout. The same goroutine fits the tick. After [a power cut of all five](../real-day-whole.md#power-cuts) a node waited 12 s for one operator, which may well have been this.

**Fix.** The tables are weighed on a goroutine of their own. A plan waits 50 ms for that, and then goes by the sizes that the node had saved.

**Test.** `TestNoPlanWaitsForALargeStoreToBeWeighed` in internal/node/cluster.
