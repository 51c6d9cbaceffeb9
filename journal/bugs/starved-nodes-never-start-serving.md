# Starved nodes with many shards never began to serve

**Found by** a model that tested the limits. Nine operators with 16,384 shards on one core refused writes for ever, with no load.

**Cause.** A node that was learning the revocations posted a look every 20 ms, which visits every shard. Once that took longer, the looks piled up, and a turn ran them all before any mail.

**Fix.** The next look follows the last, after nine times its length. Tasks have 3 ms of a turn, as mail has.

**Tests.** `TestWorkThatIsRepeatedSparinglyTakesATenthOfTheTime` in internal/pause, and `TestSlowTasksLeaveEachTurnTimeForMail` in internal/node/turn.

**That was not all.** With that fix the case still failed on a crowded machine.
After a stop of all, no shard votes until the nodes have compared their disks. Two thirds of a node's time then went to the Core's own timers, which also visit every shard:
`CatchUp.Wake` every 20 ms, and `Access.askHomes` every 100 ms. Mail got 7%.

| tried, and not kept | result |
| --- | --- |
| Nothing | After 130 s a node still waited for a peer that was running. |
| Mail gets as long in a turn as its timers and tasks took | No note was saved in 30 s, three times. |
| `CatchUp.Wake` ticks less often in proportion, beyond 1,024 shards | The node logged that writes had resumed, but no note was saved in 130 s. |
| Both | The same. |

**The rest of the cause** was not one timer. In a profile with all shards voting, gossip took 37%, answers about revocations 25%, and the planner's look for misplaced peers 10%. Each cost shards times operators.
The answers made it last: a node asked every 100 ms, each answer listed all 16,384 shards with their epochs, and so the peers' mail grew faster than they read it.

**The second fix.**

- A peer is asked again only once it has dealt with the last question.
- A timer looks at 4,096 of the peers' replicas in one pass, and any more take turns. A shard that has just changed waits for no turn. Five operators with 1,024 shards are within that.
- What depends only on a peer is worked out for each peer, from a set of its shards that is kept until a home or a vote changes.

A note is now saved 3 s after the start, where none was in 130 s. `TestASlowPeerIsAskedForItsRevocationsOnce` in the traps and `TestVeryManyQuietShardsTakeTurnsToGossip` in package host keep it so.

**Left.** After a power cut of all nine, that one core had resumed only a few shards in 80 s. That is real work: each replica asks eight peers three times, which makes 3.5 million answers.
