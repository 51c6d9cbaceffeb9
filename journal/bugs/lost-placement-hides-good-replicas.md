# A lost placement file hid good replicas, and empty ones outranked them

**Found by** a model that tested operators with several nodes, in three ways. A power cut during moves left hundreds of shards with three "old" disks, and `node recover` then lost notes.
A power-off after a clean stop hid replicas while `/readyz` said ok. And a node that booted 30 s late lost its shards to its sibling.

**Cause.** `data/placement` was not synced, so a power cut left it empty. A replica that was neither current nor wanted on its node was never announced. After 10 s a sibling claimed any shard
that nobody remembered, even if it knew of a node that it had not heard. The table's word then had the good copy erased.

**Fix.**

- The files `placement`, `siblings` and `pins` are synced, off the planning loop, and have a checksum. Those without one still open.
- A replica with an epoch is announced, unless it is a leftover's mere claim and the holder is sound. A frozen source announces the epoch that it froze in.
- A shard that nobody remembers is claimed at once only if every known sibling says that it has nothing there. Otherwise it passes [the gate](long-outage-wedges-the-network.md).
- A copy is erased only when the holder itself says that it votes, and never for a holder of an earlier life.

**Tests.** `TestReplicasAreAnnouncedWhenTheTableIsLost`, `TestShardsThatNobodyRemembersWaitForEveryKnownSibling`, `TestARetiringNodeKeepsEachShardUntilItsHeirIsCurrent` and
`TestTheViewOpensWithoutAChecksumButNotWithAWrongOne`. The swarm loses the file, and boots nodes late. No test in the project sees the sync itself, and no rule rests on it.

**Cost.** Up to ten small synced writes a second while shards move. An earlier release takes the new files for lost.
