# A node that started on a full disk exited once there was room

**Found by** a model that tested the disks. The node logged that it waited for room, and then ended with "is another node using it?".

**Cause.** Pebble takes a manifest that it cannot write for the end of the process. The guard parks that goroutine, so the store never closed, and kept its locks. A checkpoint of a running store could do the same.

**Fix.** A store reaches its disk through a fence. Shutting that waits for the writes under way, closes every file and lock, and blocks whatever is left of the store for ever. The disk is then as after a crash.

**What failed.** A check for room before the start. It missed the running store, and refused starts that would have worked.

**Test.** `TestAStoreOpensAgainAfterItsManifestFoundNoRoom` in internal/store.

**Cost.** A parked database keeps its memory until the process ends.
