# An fsync that failed while a node started was forgotten

**Found by** a model that tested the core's agreement. The fsync of a replayed log failed with EIO, and the node exited. At its next start it voted at once. No loss was shown.

**Cause.** `disk.Open` returned the store's error before it had opened the write counter, and only `Save` and `Close` emptied that. `Close` also knew a failed fsync only by EIO, though one can end with ENOSPC too.

**Fix.** The store runs on a file system that empties the counter at any failed fsync, of any file or folder, before the caller hears of it. A durable counter is written again at each start, in case its own last fsync failed.

**What failed.** The first fix only noted the failure, for `Open`, `Save` and `Close` to act on. A model that tested that fix found an fsync at which Pebble panics, which skips all three.

**Tests.** `TestFailedSyncAtTheStartCountsAsAPowerCut` in internal/node, and `TestAFailedSyncEmptiesTheCounterAtOnce` in internal/node/disk.

**Cost.** Such a node must catch up before it votes.
