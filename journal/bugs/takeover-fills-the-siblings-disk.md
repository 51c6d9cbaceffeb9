# A takeover filled both disks of an operator

**Found by** a model that tested the operator's tools. Two nodes had disks that were 60% full, and one was away for longer than its grace. Its sibling copied its shards until the disk was full, and
stopped. The first came back, and did the same.

**Cause.** The planner took shards whatever the free space.

**Fix.** While shards may come, a node measures its store and its disk each second. It takes over only as many shards as fit above the disk's reserve, if they are the size of its own. No shard moves onto
a low disk. A shard of which the node has an earlier copy always may come.

**Tests.** `TestATakeoverTakesOnlyTheShardsThatFit` and `TestNoShardMovesOntoALowDisk`.

**Cost.** The operator does not vote in the shards that did not fit, and a retirement waits for room. The size is an estimate, so one shard that is far larger than the rest can still fill a disk.
