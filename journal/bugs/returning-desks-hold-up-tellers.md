# Desks that returned to backlogs held up tellers

**Found by** the real day on separate machines, and `hot-desk`.

**How it showed.** When 20 desks returned, tellers fell behind for 10 s, and 4,100 orders ended as busy.

**Cause.** A drain went as fast as its loop allowed, in pages of 4 MiB and transitions of 8,192 notes.

**Fix.** Small pages, each booked at once, and a rest while the operator tells of a queue. See [the pace of desks](../pace-of-desks.md).

**Tests.** `TestALeisurelyPageGrowsWithTheDistanceAndNotWithAQueue`, `TestABacklogRestsOnlyForAQueue` and `TestAPageOfABacklogWaitsForNoMoreNotes` cover the rules. Only the benchmark shows them together.
