# A takeover filled the sibling's disk

**Found by** a model that tried the known issues, in two ways: with a dead node's history, and with its waiting notes after the heir had restarted.

**Cause.** Fetching history heeded the room only in a planned move. The sizes of siblings' shards were only in memory.

**Fix.** No history is fetched into the reserve. It stays owed, so the copy is not whole, and the log says why. A folder on another volume is told by its free bytes. The sizes are saved in the file `sizes`.

**Tests.** `TestACrampedNodeSharesAndTiersButFetchesOnlyWhatFits` and `TestANodeRemembersTheSizeOfASilentSiblingsShard`.

**Cost.** An operator with too small a disk counts as a lost one until it grows that.

**Left.** A node that has lost its own disk while its only sibling is silent knows no sizes.
