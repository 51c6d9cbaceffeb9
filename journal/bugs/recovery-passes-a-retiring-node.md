# A recovery went on without a retiring node that had the only copy

**Found by** a model that tested [the fix for a retired node](retired-node-is-awaited-after-a-restart.md), on real processes. A new node took notes beside a bare majority, began to retire, and died.
The two other operators restored backups. During `node recover` it came back, and its operator's nodes were killed while they copied from it. The recovery then ended without it, and 88 to 156 acknowledged notes were gone, in four runs of four.

**Cause.** A node counted as retired if it was retiring and the table gave it no shard. But a sibling's empty claim takes a shard from it in the table, before anything is copied.
That fix saved this belief at once. Before it, the same took the node's death and a later restart.

**Fix.** (`node/cluster/retire.go`) A node has retired only once its gossip card says that it has no replica left. It takes that card to each live sibling before `node retire` says that it may be switched off.

**Test.** `TestANodeHasRetiredOnlyOnItsOwnWord`. With the script that showed the bug, the recovery waits and names the node. The earlier bug's script still passes.

**Cost.** A node that retires while it runs an earlier release never says so. Its upgraded siblings wait for it in a recovery, until its index is started on an empty disk and retired again.
