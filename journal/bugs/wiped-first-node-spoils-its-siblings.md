# A first node that lost its disk took every shard from its siblings

**Found by** a model that tested the operator's tools. An operator's first node has an empty `join`. Wiped and restarted at once, it heard of no sibling for 10 s, and outranked them all.

**Cause.** Its siblings' pings were answered, so they saw no reason to greet it.

**Fix.** A node that knows no sibling says so in its answer to a ping, and the sibling then joins it. It claims no shard in which the peers hear a sibling vote. And it gives other operators no layout until it knows one.

**What failed.** The first test passed without the fix, since two nodes find each other in time. Made harder, it failed with the fix too: idle peers had no recent word of the sibling. So a peer that is asked probes it.

**Tests.** `TestAWipedFirstNodeLeavesItsSiblingsShardsAlone`, and `TestAHolderThatServesIsNotReplaced`.

**Cost.** A wiped node whose `join` names only nodes that do not answer waits a grace, and not 10 s.
