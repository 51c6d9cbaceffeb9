# Merging small files stalled a store on a full disk

**Problem.** `TestACompactionWithoutRoomWaitsAndTheStoreGoesOn` hung once a quiet store began to merge its small files. No release had this.

**Cause.** A merge wrote two deletions to Pebble's memtable, which the store otherwise never uses. Flushing a memtable waits while level 0
has 12 sublevels, and holds the lock that a checkpoint needs. On a full disk compactions wait for room, and only checkpoints make room.

**Options.**

- Raise Pebble's `L0StopWritesThreshold`. It was not tried. By Pebble's source, a checkpoint that overlaps the memtable is queued in memory,
  and with no Pebble log it is not durable when `Ingest` returns. The store would then retire its own log too early.
- Ingest the two deletions as a file, as every other change is. This was chosen: the memtable stays empty, so neither can happen.
