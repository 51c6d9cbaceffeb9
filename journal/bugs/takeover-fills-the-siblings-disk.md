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

**Tests.** `TestASilentNodesHotShardIsAllowedFor`, `TestATakeoverTakesOnlyTheShardsThatFit`, `TestNoShardMovesOntoALowDisk` and `TestNoShardMovesFromARetiringSiblingWhoseHotShardWouldNotFit`.

**Cost.** The operator does not vote in the shards that did not fit, and a retirement waits for room, even with shards that would fit. A node that has started since its sibling fell silent does not know that one's size, so a shard that is far larger than the rest can still fill its disk.

**Still open.** A model that tested that fix gave the heir a hot mailbox too. Its usual shard then seems large, its sibling seems to have nothing above the usual, and the disk fills as before. So does that of a new node, which has no usual shard yet.
A node knows only the size of its whole store, so no rule over these figures tells that from an even spread. It needs each shard's size, or a copy that is given up when the disk runs low.
Neither has been tried. `TestKnownToLetAHotShardOntoAnHeirThatHasOneToo` is expected to fail.
