# Starved nodes with many shards never began to serve

**Found by** a model that tested the limits. Nine operators with 16,384 shards on one core refused writes for ever, with no load.

**Cause.** A node that was learning the revocations posted a look every 20 ms, which visits every shard. Once that took longer, the looks piled up, and a turn ran them all before any mail.

**Fix.** The next look follows the last, after nine times its length. Tasks have 3 ms of a turn, as mail has.

**Tests.** `TestWorkThatIsRepeatedSparinglyTakesATenthOfTheTime` in internal/pause, and `TestSlowTasksLeaveEachTurnTimeForMail` in internal/node/turn.

**Still open.** With that fix the case still failed on a crowded machine, and `stalls/starved-nodes-with-many-shards-do-not-start.sh` in knownbugs shows it.
After a stop of all, no shard votes until the nodes have compared their disks. Two thirds of a node's time then went to the Core's own timers, which also visit every shard:
`CatchUp.Wake` every 20 ms, and `Access.askHomes` every 100 ms. Mail got 7%.

| tried, and not kept | result |
| --- | --- |
| Nothing | After 130 s a node still waited for a peer that was running. |
| Mail gets as long in a turn as its timers and tasks took | No note was saved in 30 s, three times. |
| `CatchUp.Wake` ticks less often in proportion, beyond 1,024 shards | The node logged that writes had resumed, but no note was saved in 130 s. |
| Both | The same. |

That script failed in three runs of four. Its control failed too, in one run on three crowded cores, so a stall that has nothing to do with the CPU is not ruled out.
That tick seems to be a part of it. The next step is a profile with it slowed, and a bound on the shards that one such timer visits.
