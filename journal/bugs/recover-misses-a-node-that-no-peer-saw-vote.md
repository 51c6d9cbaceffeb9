# `node recover` went on without a node that was down, and lost its notes

**Found by** a model that read the code. On real processes, two operators were down while a third moved its shards from node 0 to node 1. The other two then restored backups, node 0 lost its disk,
and node 1 stayed off. The recovery named node 1, but 31 of 64 shards voted without it. When it started, its copies were erased, and 6 of 12 saved notes were gone.

**Cause.** A node that has lost its disk learnt of its siblings only from the peers' record of each shard's last voter. A record is out of date if the shard has moved since, and that is likely in just the case
that needs it: a peer that lacks a note has missed the time before it too. The merge after a power cut had the same hole.

**Fix.** (`protocol/catchup/nodelist.go`) A node that votes tells its peers which nodes its operator has, less those that have retired. They save the list, and give it to any of those nodes that does not vote.

- A recovery waits for every node on any peer's list, and for every holder in the node's own table.
- In the merge after a power cut, an empty node that has heard from no sibling waits for all of them too.
- An unproven replica marks its last page as agreed only after it has leapt, as a bad one did. Before that it may not have the lists.

**Tests.** `TestARecoveryWaitsForANodeThatNoPeerSawVote` and `TestTheMergeAfterAPowerCutWaitsForANodeThatNoPeerSawVote`, each with a break. The real processes now lose none of the 12.

**What was dropped.** Naming every node that a peer has ever met would wait for the retired ones. Saving the last voter with its epoch does not help a peer that was down, whose epoch is as old as its record.

**What is left.** No program can wait for a node that no running disk has heard of. The runbook has all five start every node first.

**Cost.** One small notice on each link every 10 s, and one key for each operator. A peer that was down through a retirement lists the node until it has heard that operator vote again.
