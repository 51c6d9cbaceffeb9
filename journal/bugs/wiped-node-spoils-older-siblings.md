# During an upgrade, a wiped node claims the shards of siblings that run (open)

**Found by** a model that tested the operator's tools. Only an operator's first node, whose `join` was empty, had been upgraded from `04f6aac`. It lost its disk and was back at once, while two other operators were down.
It claimed every shard, so its siblings' shards refused writes too. That showed in 5 of 22 runs, and in none of 19 with a `join`.

**Cause.** An empty node with no `join` takes itself for the only one if no sibling makes itself known in 10 s (`protocol/placement/claim.go`). `04f6aac` neither greets a lone node nor reports a voting sibling.

**Why it is open.** Both signs would have to come from the earlier release. No fix was tried.

**To avoid it,** give the node a `join` that names a sibling.

**Test.** `knownbugs/cases/shards/wiped-node-spoils-older-siblings.sh`, a race that is expected to fail.
