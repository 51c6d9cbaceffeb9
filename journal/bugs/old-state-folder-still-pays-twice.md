# An earlier release's state folder with a hole in it paid saved ids again

**Found by.** A model that tested the fix for [such holes](hole-in-a-state-folder.md).

**How it showed.** A backup was copied over the folder of an earlier release, and this release started on it. The desk paid saved ids a second time.

**Cause.** A folder shows that it is whole by a sum over its writes, and the earlier releases' writes are not in that sum.

**Fix.** A folder with no mark of this release is compared with the chain at its first claim, or while it stands by. The chain's ids and records are written over the folder's.
A missing event cannot be put back, so that folder is refused. A wallet's folder gets the same. (`client/recheck.go`)

**Tests.** `TestAnEarlierReleasesFolderGetsBackTheIDsAndRecordsThatItLacks` and `TestAnEarlierReleasesFolderThatLacksAnEventIsRefused`.

**Rejected.** The counts in Pebble's logs show such a hole with no network, but only until some program has opened the folder once. Looking only at the events misses
a standby's folder, and a hole in what was deleted since. Reading only from the last archive on misses a hole before it.

**Cost.** One reading of the whole chain for each such folder, before it writes, and a second entry for each id that it had paid. A new folder takes one more synced write.
