# After a power cut during an upgrade, an empty node waits for a sibling that runs

**Found by** a model that tested the operator's tools. All nodes but one had been upgraded from `04f6aac`. All lost power, and that node's sibling lost its disk.
14 of 32 shards refused writes.

**Cause,** from reading the code. In a cold start, an empty node claims a shard only once each sibling has said that it has no stake there (`protocol/placement/claim.go`). `04f6aac` does not know that question, so it passes for silent.

**Why it is open.** To claim without the answer could outrank the only copy. Each thing that `04f6aac` does say was weighed as a stand-in, by reading, and none was built.

| stand-in | why not |
| --- | --- |
| The sibling's table gives the shard to the empty node. | An heir announces a shard only once its move is over, and the table is saved later than the store. So after a power cut it can have the only copy, and a table that names the source. |
| The sibling says on its link that it does not vote there. | In a cold start nobody votes, whatever is on the disk. |
| It is heard, and leaves the question unanswered for long. | That tells its release, and nothing of its disk. |

**The way out.** Upgrade the sibling. Writes then resume.

**End.** Siblings of two releases [no longer talk](../one-version.md), and restart together.
