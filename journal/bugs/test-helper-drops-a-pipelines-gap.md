# A test's own pipeline failed on a busy machine

**Found by** the full checks on a crowded machine. `TestADeskArchivesItsLongChainAndAStandbyEndsWithTheSameRecords` ended with "transition 32 does not extend the chain, which ends at 16".

**Cause,** by reading. The tests' `Submit` sends 32 transitions as separate calls. If a node tells one to wait, those behind it meet a gap. A real writer sends them again, and this helper did not.

**Fix.** After a gap it sends them again in halves. Any other failure, and a gap at a single transition, still fails the test.

That was not enough: the next run ended with "another operator is taking over the chain". The test's 32 transitions are 38 MB, more than a node's queue holds, so the calls most likely scattered over operators.
The helper now keeps about 1 MiB in flight, and the test runs with no other beside it. Its chain and its checks are unchanged.

[A later check](../replaced/checked.md) had the old form fail alike on 31ef0d4c, each time just after the minute that a call may take. So the likelier cause is that the earlier calls timed out.
