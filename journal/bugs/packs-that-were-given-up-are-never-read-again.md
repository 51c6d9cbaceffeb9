# Packs that a node had given up were never read again

**Found by** a model that tested [the fix for rotten objects](rotten-object-is-never-fetched-again.md), which had made this likelier. For a while all five buckets failed reads of old objects, and took new ones.
All five counted those as lost, and owed that history for good, though no byte was. Files that were restored from a backup did not help either. Another model saw a shard that moved away and back store its history twice.

**Cause.** A pack that has left the list is reached only through the damaged pointers, and a shard that is erased has none.

**Fix.** A debt that no source pays has the node [read all its packs](../reusing-packs.md), again after ten minutes or ten times as long as that took. A shard that returns does so first.

**Tests.** `TestPacksThatFailedEverywhereAreTakenBackOnceTheyRead` and `TestAShardThatReturnsFindsItsHistoryWhereItLeftIt`.

**Cost.** Those reads. A move back waits for them.
