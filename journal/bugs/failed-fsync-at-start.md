# An fsync that failed while a node started was forgotten

**Found by** a model that tested the core's agreement. The fsync of a replayed log failed with EIO, and the node exited. At its next start it voted at once. No loss was shown.

**Cause.** `disk.Open` returned the store's error before it had opened the write counter, and only `Save` and `Close` emptied that. `Close` also knew a failed fsync only by EIO, though one can end with ENOSPC too.

**Fix.** The store runs on a file system that notes any failed fsync, of any file or folder, at any time. `Open`, `Save` and `Close` empty the counter if one has. A durable counter is written again at each start, in case its own last fsync failed.

**Test.** `TestFailedSyncAtTheStartCountsAsAPowerCut` in internal/node.

**Cost.** Such a node must catch up before it votes.
