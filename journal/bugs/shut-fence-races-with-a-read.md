# Shutting a failed store raced with a read

**Found by** the race detector, once, in `TestDiskErrorFailsTheStoreForGood`.

**Cause.** `Fence.Shut` closes a parked database's files, while its background work may still read them. Real files allow that, and those in memory do not.

**Fix.** Each file is closed only once its reads have ended, and later ones fail. `Shut` still waits for no read. Each read takes an uncontended lock.

**Test.** `TestAReadThatMeetsAShutFenceFails`.
