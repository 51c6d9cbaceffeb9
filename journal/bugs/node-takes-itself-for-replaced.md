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

**What is left.** If the retired sibling has died again before the node's link is back, the node still exits as replaced. Starting it again is safe.

**Cost.** A real twin that has a gossip address exits 3 s later.
