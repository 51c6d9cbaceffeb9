# Starved nodes with many shards never began to serve

**Found by** a model that tested the limits. Nine operators with 16,384 shards on one core refused writes for ever, with no load.

**Cause.** A node that was learning the revocations posted a look every 20 ms, which visits every shard. Once that took longer, the looks piled up, and a turn ran them all before any mail.

**Fix.** The next look follows the last, after nine times its length. Tasks have 3 ms of a turn, as mail has.

**Tests.** `TestWorkThatIsRepeatedSparinglyTakesATenthOfTheTime` in internal/pause, and `TestSlowTasksLeaveEachTurnTimeForMail` in internal/node/turn.
