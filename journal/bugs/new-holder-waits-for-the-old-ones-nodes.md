# A power cut during a replacement stops writes

**Found by** a model that tested the operator's tools. An operator of two nodes was replaced by one with a single node, and two other operators lost power during its catch-up. The new holder waited for its "node 1",
and so did `node recover`. The operators that waited for the new holder named nobody.

**Cause.** The peers' record of each shard's last voter outlives the handover. It names a node of the old key.

**What was done.** The new holder starts that index on an empty disk, and writes resume with no recovery.
A node also names an operator that answers, and for 5 s serves no page that its merge needs.

**Not fixed.** Writes do not resume by themselves.

**What failed.** The peers saved last voters and [lists of nodes](recover-misses-a-node-that-no-peer-saw-vote.md) under the key's tenure, so that a handover ended them. That cured the stall. But a rotated key keeps its nodes,
and a model that tested the change had one of them lose its disk before the new key had voted. A recovery then went on without its sibling, and hid 7 of 7 notes that only that one held. The change was undone.
A handover does not say whether the disks stay, and a name or a seed would only be a guess. So was a missing gossip address, for which `node recover` [passed those nodes for a while](recovery-passes-a-rotated-keys-node.md).

**Tests.** `TestASeatsNewHolderIsNamedAndGivesTheOldOnesNodeUpWithAnEmptyDisk`, with a break. `shards/new-holder-waits-for-the-old-ones-nodes.sh` in knownbugs shows the stall.
