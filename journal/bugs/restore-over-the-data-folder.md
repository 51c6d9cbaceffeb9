# A backup copied over the data folder hid a note

**Found by** a model that tested the disks. After `cp -a backup/. data`, the node voted with no warning, and its mailbox lacked an acknowledged note.

**Cause.** A start numbered segments on from the highest that was still live, so numbers came twice. The copy left the newer tables in force, so the write counter agreed, and put an old segment in place of a new one of the same name. Its checksums held, since they cover only the salt and the place.

**Fix.** No name comes twice. Each start skips a random 32-bit count of segment numbers, and Pebble numbers its files from the time of the start. A backup's file is then either unknown, and deleted, or a shorter copy of the same file, which is damage. So the folder opens as its newest state, as an older one that the write counter catches, or not at all.

**Considered.** A file with a new name for each start would reveal every copy, since two would then lie side by side. But it would set aside a folder that still holds its newest state whole, and if three operators restored so, that state would be needed.

**What is left.** Log files are named by their first round. A backup from an abandoned history could replace one unnoticed if both histories began a file at the same round and put exactly as many rounds in it. That takes two restores, and was not reproduced. The runbook says to empty the folder first.

**Test.** `TestNoStartGivesASegmentTheNumberOfAnEarlierOne` in internal/protocol/mailbox. For Pebble's numbers, see [the state folder](hole-in-a-state-folder.md).

**Cost.** About four bytes more in each block's record.
