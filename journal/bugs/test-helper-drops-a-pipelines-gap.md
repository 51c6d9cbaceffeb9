# A test's own pipeline failed on a busy machine

**Found by** the full checks on a crowded machine. `TestADeskArchivesItsLongChainAndAStandbyEndsWithTheSameRecords` ended with "transition 32 does not extend the chain, which ends at 16".

**Cause,** by reading. The tests' `Submit` sends 32 transitions as separate calls. If a node tells one to wait, those behind it meet a gap. A real writer sends them again, and this helper did not.

**Fix.** After a gap it sends them again in halves. Any other failure, and a gap at a single transition, still fails the test.
