# A node fenced a sibling that it had forgotten

**Found by** seed 90350 of [the simulator](../simulator.md). Writes waited for `node recover`, though only one of three operators had lost a disk.

**Cause.** A node that had lost its placement file claimed a shard once the siblings that it knew had nothing there. The holder was one that it had never met.

**Fix.** It also asks the siblings that the other operators list, and claims nothing that one of those says it has. It does not wait for their silence, since such a list may name a retired node.
So it can still claim once, before the answer comes, which a sound holder survives.

**Test.** `TestANodeClaimsNoShardOfASiblingThatOnlyItsPeersRemember`. With this change alone, the seed passes on the code that it failed on.

**Cost.** None.
