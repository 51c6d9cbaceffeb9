# Checks that changed when shards got sizes

| check | why it changed | what guards its promise now |
| --- | --- | --- |
| `TestASilentNodesHotShardIsAllowedFor` | There is no usual shard, and no excess. | `TestATakeoverTakesOnlyTheShardsThatFit`, which now has a huge shard |
| `TestALiveSiblingsHotShardCountsOnlyForMovesFromThere`, `TestNoShardMovesFromARetiringSiblingWhoseHotShardWouldNotFit`, `TestNoShardMovesByLoadFromASiblingWhoseHotShardWouldNotFit` | The same | `TestAHugeShardMovesOnlyWhereItFits`, with the same cases |
| `TestANewNodeNeedsNoRoomForAllThatItsSiblingHolds`, `TestANewNodeRelievesAFullSiblingDespitePins` | A new node has no rule of its own. | `TestNoShardMovesOntoALowDisk`, and `TestANewNodeTakesItsShareButForAShardThatWouldFillIt` |
| `TestKnownToLetAHotShardOntoAnHeirThatHasOneToo` | Fixed | `TestAHugeShardMovesOnlyWhereItFits`, whose heir has one |
| `knownbugs`: `archive-outage-is-called-busy.sh` | Fixed | `TestAFetchThatEachOperatorBreaksOffGivesTheirReason`, and its twin in TypeScript |
