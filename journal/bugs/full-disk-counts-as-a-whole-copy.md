# A full disk counted as a whole copy

**Found by** a model that tested [the rule for whole copies](../whole-copies.md). Two full disks lacked saved notes, and `seat sign` gave away one of the three that had them.

**Cause.** A full disk calls itself level, since it can fetch no more, and the rule did not look at room.

**Fix.** A disk that stores no notes is not whole. Once it has room again, it is compared with its peers.

**Tests.** `TestADiskThatStoresNoNotesIsNoWholeCopy` and `TestFourDurableCountersResumeThoughTwoDisksAreFull`.

**Cost.** While two other operators' disks are full, a handover needs `--risk-history`.
