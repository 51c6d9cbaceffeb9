# A peer's backup brings back the wait for a retired node (open)

**Found by** a model that tested the operator's tools. A node retired. Then all lost power, its sibling lost its disk, and another operator restored a backup from before the retirement.
18 of 32 shards refused writes, and waited for the retired node.

**Cause.** The restored peer's [list of that operator's nodes](retired-node-blocks-a-cold-start.md) still has the node, and any list that has a sibling makes an empty node wait.

**Why it is open.** The lists carry no age. One old list among three new ones looks just like one new list among three that missed a node's arrival, and that node may have the only copy.

**What failed.** Three lists without a node were let outvote the one that has it. In the simulator that lost a saved note: the node had just arrived, one peer was down, and the two that voted with it then restored backups.
That is three lost disks, but today the network waits for the fourth, which has the note. `TestThreeListsDoNotOutvoteTheOneThatHasASibling` keeps that history.

Two more ideas were dropped on paper. A record of each retirement has no age either, and a retired index may run and vote again, as the runbook has it do. A number on each list
would have to outlast its sender's disk, and to order the lists of siblings that are cut off from each other. Epochs do that only within one shard, and clocks must not decide.

**The way out.** `node status` names the node. Start a node with its index on an empty disk, as the runbook says.

**Test.** `knownbugs/cases/shards/restored-peer-revives-a-retired-node.sh`, which is expected to fail.
