# A source that crashes just after a move claims its shards back, empty

**Found by** a model that checked a record against the promises. With two operators down, both nodes of a third were killed during a retirement, and the source was started first.
Sixteen shards refused writes until the other two returned. With a late heir and two lost disks elsewhere, the same model then had those shards vote without their acknowledged notes.

**Cause.** The source erases a replica in its store, and saves the table that says so a moment later. After a crash between the two, its table named it as the holder of shards that it did not have.
A holder with no replica was taken for a wiped node, and claimed at once. That outranked the heir, which had the only copy.

**Fix.** Every claim with an empty replica passes [the same gate](long-outage-wedges-the-network.md), whatever the table says. The simulator's table is saved one step late, as the real one is.

**Test.** `TestASourceWithAnOldTableDoesNotClaimWhatItHasHandedOn`.

**Considered.** Erasing only once the table is saved. A sibling's table can be just as old.

**Cost.** A node that has lost its disk waits for its siblings' word. If one is silent, it waits out the grace before it catches up.
