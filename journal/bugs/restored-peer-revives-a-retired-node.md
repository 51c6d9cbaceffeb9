# A peer's backup brings back the wait for a retired node (open)

**Found by** a model that tested the operator's tools. A node retired. Then all lost power, its sibling lost its disk, and another operator restored a backup from before the retirement.
18 of 32 shards refused writes, and waited for the retired node.

**Cause.** The restored peer's [list of that operator's nodes](retired-node-blocks-a-cold-start.md) still has the node, and any list that has a sibling makes an empty node wait.

**Why it is open.** The lists carry no age. One old list among three new ones looks just like one new list among three that missed a node's arrival, and that node may have the only copy.
So outvoting the list could lose notes. A fix needs an order of the lists that outlasts their sender's disk, which changes a message and a stored record. None was tried.

**The way out.** `node status` names the node. Start a node with its index on an empty disk, as the runbook says.

**Test.** `knownbugs/cases/shards/restored-peer-revives-a-retired-node.sh`, which is expected to fail.
