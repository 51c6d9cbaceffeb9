# Two nodes that swap addresses are ready, and their peers cannot use them

**Found by** a model that checked a record against the promises. Two nodes of one operator restarted on each other's addresses, as containers may. When two other operators then stopped,
a third of the shards refused writes for 7 to 13 s, in about one run of three.

**Cause.** A node gives its address when it connects. An older layout from one of its siblings could overwrite that, and the node at the old address has the same key, so the link came up.

**Fix.** What others say of a node's address counts only while that node is not connected.

**Test.** `TestANodesOwnWordOnItsAddressOutweighsHearsay`. The cause was inferred. The case failed 2 runs of 7 without the fix, and none of 6 with it.

**What is left.** Gossip takes some seconds to accept a sibling's new address. With and without the fix, `status` showed that operator as not voting in one run of five.

**Cost.** None.
