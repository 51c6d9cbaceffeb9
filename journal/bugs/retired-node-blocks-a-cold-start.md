# After a power cut with a lost disk, writes waited for a node that had retired

**Found by** a model that tested the fixes of takeovers. An operator had retired its second node. All lost power, its first node came back on an empty disk, and every shard waited.

**Cause.** Only the lost disk knew of the retirement. To the empty node, a retired sibling that its settings name looked like one that boots late with the only copy, and [a timeout must not give that up](dead-node-blocks-a-cold-start.md).

**Fix.** The other operators [keep a list](recover-misses-a-node-that-no-peer-saw-vote.md) of each operator's nodes, which a node leaves once it has retired. An empty node takes itself for the only one if all four answer, at least three have a list,
and no list has a sibling. A peer also notes a shard's new voter at the heir's first message, and not a second later.

**Why it is safe.** A retired index may come back, and it was first thought that it must withdraw the record at a majority before it takes a shard. It need not. A sibling that has voted with two operators is on both their lists, so it is overlooked only if
both have restored older disks. And the lists say that the empty node was its operator's only one, so that operator has lost a disk too. That makes three, which the promises exclude, and the nodes warn of the resumption.
Any list that does have the sibling still makes the node wait.

**Test.** `TestAColdStartWaitsOnlyForASiblingThatHasNotRetired`, with two breaks. The script that showed the bug passes with two nodes an operator, and with three.

**Cost.** Writes resume 10 s after the start, since gossip gets that long to show a sibling. A node that was replaced, and never retired, is still waited for.
