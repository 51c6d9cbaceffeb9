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

`TestBusyShardsArePartedWhileNodesFail` asserted a speed without saying so. No shard moves from a node with under 10 ms of counted work a second, which took about 5,000 of its notes a second.
With the race detector on a crowded machine it sent half that, so rightly nothing was pinned. The shards' sizes were suspected, but played no part. Its nodes now count work 50 times.
Its load, faults, limits and checks are unchanged, and `TestALightOrAnEvenLoadMovesNothing` guards the threshold.

## Fewer sweeps and reads

`knownMisses` and `unrecoveredSeeds` in internal/sim/swarm pin exact figures, and fewer sweeps drew every seed anew. They were recorded again, and no limit changed.
`TestForeseeingChangesNoRead` no longer scans, since reading ahead cannot. One break in `list_test.go` follows a renamed call.
