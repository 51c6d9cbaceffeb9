# Nodes whose `join` names only a retired node stay apart

**Found by** a model that tested the operator's tools. Two nodes had a third as their `join`, as `node add` writes it. That one retired, and both lost their disks.
They voted in 18 and 14 of the 32 shards, and writes went on. But neither became ready, and `status` said that their operator was behind.

**Cause.** Only `join` and the data folder held the siblings' gossip addresses. So each node was the only member that it saw, and expected every shard.

**Fix.** (`node/cluster/seek.go`) The peers already tell a node in which shards they hear a sibling vote. If that accounts for every shard that its members lack, it sends them its gossip address.
They pass it to the operator's other nodes, which join it. Of nodes that have met, only the lowest asks.

**What was dropped.** Asking as soon as a node is alone. Two empty nodes whose `join` names a third that is only down would then meet, and claim its shards on each other's word. With a voter in every shard, nothing is left to claim.

**Test.** `TestWipedSiblingsMeetThoughTheyWereToldOnlyOfARetiredNode`. The script that showed the bug passes.

**What is left.** Such nodes wait a grace before they vote, and it counts only while three peers vote. After a power cut of all they still need a `join` that names a live sibling.
`knownbugs/cases/shards/siblings-joined-by-a-retired-node-stay-apart.sh` now shows that, and is expected to fail.

**Cost.** Two new notices, which earlier releases ignore. One peer and both siblings must run this release.
