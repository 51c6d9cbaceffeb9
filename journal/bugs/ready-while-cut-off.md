# A node that took no notes was ready

**Found by** models that tested the operator's tools. `/readyz` passed on a node that reached nobody, on one whose disk hung, and on a new
holder that had copied half its shards. `/healthz` passed 20 s into a hung fsync.

**Cause.** Both asked only the loop, which answers while the syncer hangs, and readiness never looked at the peers. It also counted only the
shards that the node had claimed, and a claim can wait 10 s for siblings to show themselves.

**Fix.** `/readyz` asks [the one rule](may-restart-ignores-broken-links.md) whether notes are taken in all the node's shards. Those include the shards
that fall to it and that no sibling votes in. `/healthz` fails after 10 s in one sync, and never for anything that a peer does.

A node that starts with no majority gives up comparing its replicas, so that it can tell clients why it declines. It would have been ready the
moment that its links came back. So it compares again then, and is ready only after that.

**Tests.** `TestANodeThatStartedCutOffComparesOnceItIsNot`, `TestANodeWithoutAMajorityIsHealthyAndNotReady`, `TestAHungDiskCountsAsDown` and `TestANodeIsNotReadyWithShardsThatItHasYetToClaim`.

**Cost.** A script cannot wait for `node ready` before it starts a majority. The upgrades from other peer protocols did so, and their steps changed.

## A node with slow syncs was ready

**Reproduced** with `strace`, which made each fsync of one node take 2 s. A script asked `/readyz`, sent that node a note, and asked again. 75 of 83 notes were declined between two answers of 200.

**Cause.** A node admits nothing once a sync has taken half a second, but `/readyz` failed only after three.

**Fix.** `/readyz` uses the same limit, and remembers such a sync for a second, so that it does not pass at the start of the next. With syncs of 2 s and of 0.7 s, it then never gave 200.

**Tests.** `TestANodeThatDeclinesNotesForItsDiskIsNotReady` and `TestANodeWaitsForItsDiskBetweenSlowSyncsToo`.

**Cost.** `node ready` waits for as long as the node's syncs are that slow.

**Two other suspicions, tried in the same way.**

- Two siblings were cut from each other for 50 s. Each gave 200 and took every note of its own shards, and declined the other's. After the grace each gave 503, since the other's shards were due to it. Both answers are true, and the manual now says which shards count.
- Three other operators had syncs of 2 s. The node gave 200 while it answered "busy", and 503 while they were over 3 s late. Nine of 82 notes were saved just after a 503, and nine ended in doubt just after a 200. It changes its answer as they do.
