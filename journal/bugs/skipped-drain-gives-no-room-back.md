# A node that had skipped a drain gave no room back

**Found by** a model that tested the core. A full disk kept 96 MiB of consumed notes for good. With room, a node deleted under 60 of them a second.

**Cause.** The node had to store the skipped history to learn its ids. And a sweep stopped after 16 runs that it could not judge, so each search covered only those.

**Fix.** History that does not fit is read from the peers for its ids, and not stored. A sweep gathers as many unknown ids as one search takes.

**Tests.** `TestANodeWithNoRoomForHistoryStillFreesTheNotesThatThatConsumed` and `TestOneSearchJudgesManyNotesOfASkippedDrain`.

**Cost.** While a node has no room, and an old note really waits, it reads that chain's owed history again and again, at about 32,000 ids a second at most.
