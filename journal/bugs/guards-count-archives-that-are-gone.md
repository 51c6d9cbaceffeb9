# The guards counted archives that were gone

**Found by** a model that tested [the rule for whole copies](../whole-copies.md). With one bucket emptied and one down, `node ready`, `may-restart` and `seat sign` all passed.

**Cause.** They repeated the last check, which may be an hour old.

**Fix.** A guard's question has every node read its archive's mark and list one folder, and counts only an archive of which that was done in the last 5 s. Each node also does so once a minute, for `checkup` and the alerts.
A whole check would take a bucket 256 listings, so a single missing pack can still go unseen for an hour.

**What failed.** With a hot window of 4 to 60 s, each glance at a lost pack asked for another check, and the repair never had its turn. Seeds 3128 and 5283 showed that.

**Tests.** `TestAGuardLooksAtTheArchivesBeforeItCountsOnThem` and `TestGlancesAtALostArchiveDoNotHoldUpItsRepair`.

**Cost.** Two requests a minute to a bucket. The guards take about 0.1 s longer.
