# Tests and scripts that the work on returns replaced

| was | what guards its promise now |
| --- | --- |
| `knownbugs/cases/stalls/starved-nodes-with-many-shards-do-not-start.sh`, whose bug is fixed | `TestASlowPeerIsAskedForItsRevocationsOnce` and `TestVeryManyQuietShardsTakeTurnsToGossip` |
| The breaks "a new holder waits to be spoken to" and "a shard's holders tell each other nothing" | The same breaks, on the lines that have moved |
