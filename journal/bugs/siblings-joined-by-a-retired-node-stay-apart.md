# Nodes whose `join` names only a retired node stay apart (open)

**Found by** a model that tested the operator's tools. Two nodes had a third as their `join`, as `node add` writes it. That one retired, and both lost their disks.
They voted in 18 and 14 of the 32 shards, and writes went on. But neither became ready, and `status` said that their operator was behind.

**Cause,** from reading the code. Only `join` and the data folder hold the siblings' gossip addresses. So each node is the only member that it sees, and expects every shard.

**Why it is open.** It was found too late for a fix, and none was tried. The nodes would have to learn each other's gossip addresses through their peers.

**The way out.** Name a live sibling in `join`, as the manual now says.

**Test.** `knownbugs/cases/shards/siblings-joined-by-a-retired-node-stay-apart.sh`, which is expected to fail.
