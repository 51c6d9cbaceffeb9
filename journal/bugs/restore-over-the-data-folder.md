# A backup copied over the data folder hid a note

**Found by** a model that tested the disks. After `cp -a backup/. data`, the node voted with no warning, and its mailbox lacked an acknowledged note.

**Cause.** A start numbered segments on from the highest that was still live, so numbers came twice. The copy left the newer tables in force, so the write counter agreed, and put an old segment in place of a new one of the same name. Its checksums held, since they cover only the salt and the place.

**Fix.** No name comes twice. Each start skips a random 32-bit count of segment numbers, and Pebble numbers its files from the time of the start. A backup's file is then either unknown, and deleted, or a shorter copy of the same file, which is damage. So the folder opens as its newest state, as an older one that the write counter catches, or not at all.

**Considered.** A file with a new name for each start would reveal every copy, since two would then lie side by side. But it would set aside a folder that still holds its newest state whole, and if three operators restored so, that state would be needed.

**Test.** `TestNoStartGivesASegmentTheNumberOfAnEarlierOne` in internal/protocol/mailbox. For Pebble's numbers, see [the state folder](hole-in-a-state-folder.md).

**Cost.** About four bytes more in each block's record.

## The log

Log files were named by their first round alone. After a restore, both histories begin a file at the same round, so a backup of the abandoned one replaced the present one's.

A random part in the name, as segments have, is not enough. Nothing points at a log file, so one that happens to begin just after the last round was replayed on top of the other history.
So each start draws a tag, and a file's name has its writer's tag and that of the round before it. The tables' mark has the tag of their last round.
A foreign file that the tables are past is deleted, and any other is damage. Dropping it would be wrong, since the tables may be the foreign part.

Files and marks of earlier formats have the tag 0, so they open unchanged. The store's format is now 6.

**Test.** `TestALogFromAnAbandonedHistoryChangesNothingUnnoticed`. Three of its four cases opened with wrong contents before.
