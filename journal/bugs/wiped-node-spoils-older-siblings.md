# During an upgrade, a wiped node claims the shards of siblings that run

**Found by** a model that tested the operator's tools. Only an operator's first node, whose `join` was empty, had been upgraded from `04f6aac`. It lost its disk and was back at once, while two other operators were down.
It claimed every shard, so its siblings' shards refused writes too. That showed in 5 of 22 runs, and in none of 19 with a `join`.

**Cause.** An empty node with no `join` takes itself for the only one if no sibling makes itself known in 10 s (`protocol/placement/claim.go`). `04f6aac` neither greets a lone node nor reports a voting sibling.

**Fix.** (`node/cluster/greeting.go`) It was first thought that any sign would need a change to the earlier release. But that does ping the node, and only a holder of the operator's key can.
So a lone node that is pinged acts as if it had a `join`: silence no longer proves that it is alone. That only adds to the proof that a claim needs.

**Test.** `TestAPingTellsALoneNodeThatItHasASibling`. Side by side, the script showed the bug in 12 of 24 runs without the fix, and in none of 24 with it.

**What is left.** Each sibling pings one node every 2 s, in a shuffled round. With up to three nodes, a ping is due within the 10 s. With more, it is only likely, so give every node a `join`.

**Cost.** None beyond that of having a `join`.
