# One unreadable block made a node exit again and again

**Found by** a model that tested the disks, on btrfs. The node started, voted, and exited at the first read of one mailbox.

**Cause.** No I/O error counted as damage, since a disk that fails for a moment may still have all its data.

**Fix.** After a read has failed, the node closes the store and reads that file again. If [the disk otherwise works](failed-disk-passes-for-damage.md) and the file still cannot be read, that is damage, and the store is set aside. Otherwise the node exits, and its unit restarts it.

**Tests.** `TestAnUnreadableBlockIsDamage` and `TestAReadThatFailsOnceGivesUpNoData` in internal/node.

**Cost.** None.
