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
