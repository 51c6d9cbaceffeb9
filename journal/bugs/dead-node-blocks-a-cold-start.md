# One dead machine stops half the shards after a general power cut

**Found by** a model that tested operators with several nodes. Nine of ten nodes came back, and 520 shards never voted. The dead node's sibling logged nothing.

**Cause.** The sibling claims only if three peers vote. Those are unproven, and can vote only once they have heard its operator.

**This stall stays, since its cure loses data.** Take two histories. In one, all lose power, and a node of operator 0 stays dead. In the other, operators 0, 1 and 2 save a note while 3 and 4 are down.
Then all lose power, 1 and 2 restore backups from before the note, and the node of operator 0 boots late. The running nodes have the same disks in both, and hear the same.
If they resume in the first, they lose the note in the second, where only two operators lost data. Only a person knows whether that disk is gone.

**What was done.** The sibling names the silent node and the way out, in its log and in `node status`: start that node, or start its index on an empty disk.

**Test.** `TestADeadHolderIsNamedAfterAPowerCutOfAll`, with a break.

**What failed.** Two versions let the sibling claim after its grace, and [both lost notes](late-boot-and-one-restore-lose-notes.md).
