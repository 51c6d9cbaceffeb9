# A takeover filled both disks of an operator

**Found by** a model that tested the operator's tools. Two nodes had disks that were 60% full, and one was away for longer than its grace. Its sibling copied its shards until the disk was full, and
stopped. The first came back, and did the same.

**Cause.** The planner took shards whatever the free space.

**Fix.** While shards may come, a node measures its store and its disk each second. It takes over only as many shards as fit above the disk's reserve, if they are the size of its own. No shard moves onto
a low disk. A shard of which the node has an earlier copy always may come.

**What failed.** That alone let a silent node with a hot mailbox fill the disk. So each node gives its store's size in its answer to a ping, and whatever a silent one had above the usual is set aside first.
A second such model then filled a disk with no fault at all, by retiring a node with a hot mailbox: only silent nodes were allowed for. Now a shard moves from a retiring sibling only if all
that this one has above the usual fits too. The first form of that counted the ballast as data, and stalled a retirement that fitted. It also held for any live sibling, which by reading could keep a new node from relieving a full one.
[A move by load](balancer-fills-a-siblings-disk.md) needs that room too.

A third model gave the heir a hot mailbox too. Its usual shard then seemed large, its sibling seemed to have nothing above the usual, and the disk filled as before. So did that of a new node, which has no usual shard.
A node knew only the size of its whole store, so no rule over those figures could tell that from an even spread.

**The rule that replaced all those.** A shard comes only if its own size fits. Its holder weighs it, and siblings swap the sizes with their state, so a new node has them before it plans. The largest 64 also ride on pings.

- Waiting notes are counted by the index, the sheets' tallies, and one sum for each shard in each sheet. No write saves anything for that.
- The tables are weighed by Pebble's estimate for each table and shard, scaled by the large values that the first 64 keys point to. That takes at most a 500th of the time.
- The rest of the store, such as the log, is shared evenly.

An exact count of the tables was the other choice. But a put does not read what it replaces, and older stores would have needed a scan.

**Tests.** `TestANewNodeTakesItsShareButForAShardThatWouldFillIt` on real nodes, `TestAHugeShardMovesOnlyWhereItFits`, `TestATakeoverTakesOnlyTheShardsThatFit` and `TestNoShardMovesOntoALowDisk`.

**Cost.** The operator does not vote in a silent node's shards that did not fit, and a retirement waits for room.

**Left.** A size takes up to 12 s to be measured, told and saved at a sibling, so a shard that grew just before its node died can still fill the heir's disk. A tester's script, which waits 5 s, showed that in one of two runs. The history that an heir then copies into an archive on the same disk is not counted.
