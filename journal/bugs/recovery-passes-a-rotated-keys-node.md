# A recovery passed a rotated key's node, which had the only copy

**Found by** a model that tested the last fixes. An operator of two nodes rotated its key. Later two other operators and its node 0 lost their disks while node 1 was off. Node 0 was set up again
with no gossip address. `node recover` ended without node 1, and the acknowledged notes that only that node held were gone.

**Cause.** To let [a new holder](new-holder-waits-for-the-old-ones-nodes.md) out of a stall, a node with a later key and no gossip address passed every sibling that the peers named. A rotated key is a later key too.

**Fix.** That exception is gone. A recovery waits for every node that the peers name, and names it.

**Not tried.** Passing only the nodes that were seen under an earlier key. A rotated key's node that has not run since the rotation is one of those, and has its disk.

**Tests.** `TestARecoveryWaitsForTheSilentNodeOfARotatedKey`, with a break. The new holder's test relied on the exception, and now takes the runbook's way out. On real nodes that way resumed writes in about a second, with 12 of 12 notes.

**Cost.** A new holder with one node must set a gossip address, and run a second node for a moment.
