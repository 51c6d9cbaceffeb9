# After a power cut during an upgrade, an empty node waits for a sibling that runs (open)

**Found by** a model that tested the operator's tools. All nodes but one had been upgraded from `04f6aac`. All lost power, and that node's sibling lost its disk.
14 of 32 shards refused writes.

**Cause,** from reading the code. In a cold start, an empty node claims a shard only once each sibling has said that it has no stake there (`protocol/placement/claim.go`). `04f6aac` does not know that question, so it passes for silent.

**Why it is open.** To claim without the answer could outrank the only copy. No fix was tried.

**The way out.** Upgrade the sibling. Writes then resume.

**Test.** `knownbugs/cases/shards/wiped-node-waits-for-an-older-sibling.sh`, which is expected to fail.
