# A disk that failed as a whole passed for a damaged store

**Found by** a model that read the fix for [an unreadable block](unreadable-block-loops-a-node.md), and shown on ext4 over a loop device that answered nothing for some seconds.
The node set its whole store aside. If three operators' storage fails together, that leaves three empty disks.

**Cause.** The node took the disk for working if it could list the store's folder. The kernel answers that from its cache.

**Fix.** The node writes a small file, syncs it and reads it back past the cache, both before and after it tries the unreadable file again. If that fails it exits, and keeps its store.

**Test.** `TestADiskThatFailsAsAWholeGivesUpNoData` in internal/node.

**Wrong guess.** It did not show on btrfs, or when the device's size limit was changed, since the listing then failed too.

**Cost.** A disk with a bad block and no byte free needs room before its node heals.
