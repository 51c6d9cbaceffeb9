# A move's target that was away for 75 s cost its operator the shard

**Found by** a model that tested operators with several nodes. With two operators down, the target of a retirement was paused. The 16 shards on their way stayed down after its return.

**Cause.** The frozen source claimed the shard back after the grace, with no peers to catch up from. That voided the target's ticket, and both copies were bad.

**Fix.** The source passes [the gate](long-outage-wedges-the-network.md), and never claims while a sibling says that it has a ticket.

**Tests.** `TestAFrozenSourceWaitsForItsHeir`, and `TestFrozenSourcesDoNotGiveUpOnHeirsThatAreLate` with a break.

**Cost.** None found.
