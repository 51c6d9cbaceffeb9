# The busiest shop stayed a second behind

**Found by** the real day on separate machines.

**How it showed.** With all else calm, purchases waited 1 to 2 s for the busiest shop, whose machine had idle cores.

**Cause.** Any large page with a note still on its way behind it counted as a backlog, which a shop opens at leisure. So one short lag kept itself going.

**Fix.** A page is a backlog only if its pass goes on. See [the pace of desks](../pace-of-desks.md).

**Test.** `TestAFollowerIsBehindOnlyIfItsPassGoesOn`.
