# A node that had erased its left-out copies waited a minute

**Found by** a tester, in 2 of about 35 random rounds with two nodes for each operator.

**How it showed.** The node stayed at "catching up", with no shard current and no run to fetch, for its whole grace of 60 s.

**Cause.** The empty replica claimed from the first epoch, and was outranked by the erased one's. If the planner had not looked in between, it saw a later life of its own node in a shard that it had voted in. It took that for a twin's.

**Fix.** The empty replica claims at once, above the erased one's epoch.

**Test.** `TestAnErasedCopysSuccessorIsNotOutrankedByIt`.
