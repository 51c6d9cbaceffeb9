# Siblings whose gossip was cut spoiled all their shards

**Found by** a model that tested operators with several nodes. Only the gossip port was cut, for 80 s. With two other operators down, every shard then refused writes.

**Cause.** Each node replaced the other, although their mail got through. An outranked node claimed its shard back after 10 s, with or without peers to catch up from.

**Fix.** A node that answers on its link is not silent. Nor is one that a majority hears vote, which each peer reports in `wire.Stakes`. A claim back passes [the same gate](long-outage-wedges-the-network.md) as any other.

**Tests.** `TestAHolderThatServesIsNotReplaced` with two breaks, and `TestAnOutrankedNodeGivesItsRivalAGrace`.

**Cost.** A node that is outranked while a sibling is silent waits a grace, and not 10 s. While a shard is vacant, its node asks each peer and sibling ten times a second.
