# After a power cut with a lost disk, writes wait for a node that has retired

**Found by** a model that tested the fixes of takeovers. An operator had retired its second node. All lost power, its first node came back on an empty disk, and every shard waited.

**Cause.** Only the lost disk knew of the retirement. To the empty node, a retired sibling looks like one that boots late with the only copy, and [a timeout must not give that up](dead-node-blocks-a-cold-start.md).

**Not fixed.** The other operators could record a retirement. But a retired index may come back, so it would have to withdraw that record at a majority before it took a shard, and moves would then need
other operators. That was not built. The runbook gives the way out, which is to start that index on an empty disk.

**Test.** `shards/retired-node-blocks-a-cold-start.sh` in knownbugs.
