# `--disk-is-current` leaves out a shard that was between two nodes

**Found by** a model that checked a record against the promises. All lost power during moves, and three operators started with the flag. Up to 32 shards refused writes until a second such start.

**Cause.** The statement was applied at the start, to the replicas that were unproven. A move's target was still empty then, and became unproven only when it inherited from its frozen source.

**Fix.** The statement also covers a replica that holds a ticket, if its source froze while current. It never covers what comes from an unproven source, whose disk it is not about.

Such a source keeps its shard until it has voted on its own statement.

**What failed.** The first fix had only the first half, and the case still failed in one try of five. The source had frozen after the start, while it was still unproven.

The second half then kept a shard on a source that had no order to vote, for ever, which two seeds showed.

**Tests.** `TestTheAdministratorsStatementCoversAShardBetweenTwoNodes`, `TestTheAdministratorsStatementIsNotLostInAMove` and `TestATrustedSourceThatRestsStillHandsItsShardOn`.

**Cost.** None.
