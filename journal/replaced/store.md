# Checks that changed when shards got sizes

| check | why it changed | what guards its promise now |
| --- | --- | --- |
| `TestASilentNodesHotShardIsAllowedFor` | There is no usual shard, and no excess. | `TestATakeoverTakesOnlyTheShardsThatFit`, which now has a huge shard |
| `TestALiveSiblingsHotShardCountsOnlyForMovesFromThere`, `TestNoShardMovesFromARetiringSiblingWhoseHotShardWouldNotFit`, `TestNoShardMovesByLoadFromASiblingWhoseHotShardWouldNotFit` | The same | `TestAHugeShardMovesOnlyWhereItFits`, with the same cases |
| `TestANewNodeNeedsNoRoomForAllThatItsSiblingHolds`, `TestANewNodeRelievesAFullSiblingDespitePins` | A new node has no rule of its own. | `TestNoShardMovesOntoALowDisk`, and `TestANewNodeTakesItsShareButForAShardThatWouldFillIt` |
| `TestKnownToLetAHotShardOntoAnHeirThatHasOneToo` | Fixed | `TestAHugeShardMovesOnlyWhereItFits`, whose heir has one |
| `knownbugs`: `archive-outage-is-called-busy.sh` | Fixed | `TestAFetchThatEachOperatorBreaksOffGivesTheirReason`, and its twin in TypeScript |

A pack's name is its hash, and a check sends one errand for each folder of names. So the shorter coding of packs drew the simulator's schedules anew.
`ailing-majority/3`, which already missed its goal of 64 notes a second, then saved 50 in place of 62.
