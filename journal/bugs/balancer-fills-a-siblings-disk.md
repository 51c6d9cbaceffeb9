# A move by load filled a sibling's disk

**Found by** a model that tested the last fixes. Two mailboxes of 130 MiB on one node got busy, and the balancer moved one to a sibling with a disk of 128 MiB. That one filled, and in two of three runs
its own shards refused notes once two other operators were down.

**Cause.** Only a move from a retiring node [needed room for a hot shard](takeover-fills-the-siblings-disk.md), so that a new node could relieve a full one. But the balancer's moves are the likeliest to be of a hot shard.

**Fix.** A move by load needs the same room. That is one to a pin's node, or one back home once the pins are for the present nodes. The second kind looks like a new node's share, since pins can be copied
from another operator before it has that. So a node that began with no shard is let off until it has its share.

**Tests.** `TestNoShardMovesByLoadFromASiblingWhoseHotShardWouldNotFit` and `TestANewNodeRelievesAFullSiblingDespitePins`.

**Cost.** A small shard stays too, if its node has a large one. While a move waits, the node warns and its operator makes no new pins. A new node that restarts with half its share, when there are pins for the present nodes, needs that room for the rest.
