# A power cut during a replacement stopped writes for good

**Found by** a model that tested the operator's tools. An operator of two nodes was replaced by one with a single node, and two other operators lost power during its catch-up. The new holder waited for its "node 1",
and so did `node recover`. The operators that waited for the new holder named nobody.

**Cause.** The peers' record of each shard's last voter outlived the handover. It named a node of the old key, which can never run again.

**Fix.** Last voters and [lists of nodes](recover-misses-a-node-that-no-peer-saw-vote.md) are saved under the key's tenure, so a handover ends them. A rotated key's nodes make themselves known again within a second of voting.
No timeout gives the old disks up: three operators have signed that, and the seat counts as one lost disk, as it always did for an old holder with one node.

A node also names an operator that answers, and for 5 s serves no page that its merge needs.

**Test.** `TestAMergeWaitsForTheNodesOfASeatsPresentKeyAlone`, with two breaks.

**What was dropped.** The first fix only let `node recover` pass those nodes, if the new holder had no gossip address. That needed all five administrators after an ordinary fault.

**Cost.** Between a rotation and the new key's first vote, a node that has also lost its disk is not told of its siblings.
