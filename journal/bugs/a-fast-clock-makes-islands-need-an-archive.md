# One note from a fast clock made a laggard need an archive

**Found by** a model testing the fix that brought islands, which caused it.

**How it showed.** A desk had once consumed a note dated an hour ahead, and 8 MB of its payments waited. With three voters and one archive down, it could not pay.

**Cause.** No base can lead to an island while a dropped id lies in the future. Kept notes allowed for that, by holding later history in the store. Waiting payments did not.

**Fix.** Every island holds later history while no base could lead to it. Where one exists all the same, a plain base carries its payments past it.

**Test.** `TestWaitingPaymentsNeedNoArchiveAfterANoteFromTheFuture` in internal/sim/traps.

**Cost.** Such a chain stays in the store until the payments arrive or that date passes.
