# A node exits as replaced, though it has no twin

**Found by** two models, one that checked a record against the promises and one that tested the operator's tools. The node exited with 2, which its unit does not restart, and told its operator to keep it stopped.

- It was cut off past the grace, and a sibling that had retired took its shards.
- It was a seat's new holder, and the old holder had had two nodes, of which one had been restarted. That took no fault at all, and showed in half the runs.

**Cause.** [The fix for a woken twin](replaced-node-wakes-up.md) took any later life of the operator for a twin's, if the node knew of no sibling just then. It had forgotten the retired one,
and it counted replicas that were still empty.

**Fix.** A later life is a twin's only in a shard in which this process has voted, if it knows of no sibling, and if for 3 s the other operators hear no other node of its operator vote there.

**Test.** `TestOnlyALaterLifeThatNothingElseExplainsIsATwins`.

**What failed.** The first fix also spared any node that had ever had a sibling. A model that tested it showed that a real twin of such a node then took the shards back after 10 s,
which stopped all writes with two operators down.

**The second fix.** If the retired sibling had died again before the node's link was back, the node still exited. It no longer guesses: it asks its peers which node they heard speak in the later epoch
(`protocol/host/speaker.go`). The rule above is left for when none can tell, as after their restart. `TestThePeersTellAnOutrankedNodeWhoHasItsShard` tests the question, and the script that showed the bug passes.

**Cost.** One small question to each peer for each shard in which a running node has been replaced.
