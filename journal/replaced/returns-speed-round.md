# Tests and scripts that the work on returns replaced

| was | what guards its promise now |
| --- | --- |
| `knownbugs/cases/stalls/starved-nodes-with-many-shards-do-not-start.sh`, whose bug is fixed | `TestASlowPeerIsAskedForItsRevocationsOnce` and `TestVeryManyQuietShardsTakeTurnsToGossip` |
| The breaks "a new holder waits to be spoken to" and "a shard's holders tell each other nothing" | The same breaks, on the lines that have moved |
| `TestABusyNodeLevelsOneLaggardFirstAndKeepsTheOtherWaiting`, whose rule is gone: only laggards that stay apart have rests now, and the second of those is deferred | `TestBusyNodesSendTwoLaggardsEachPageOnce` |
| `TestABusyNodeRestsBetweenPagesThatNoClientWaitsFor` and `TestPagesRestWhileWritesWaitInTheMajoritysQueues` had any spare laggard | The same tests, with one that stays apart. The first also checks that another has no rest, and the second wants the longer rest. |
| The first of those counted rounds of 1.25 ms, for a rest of 5 | The same shares of rounds, for the rest of 125 ms that full cores now give. `TestPagesLeaveANodeItsLastCores` has the steps between. |
