# A shard's 65,537th lane breaks the links between nodes

**Found by** a model that read the project's records. Each crash, reboot or move adds a lane to a shard, and nobody had tried what happens at the limit.

**How it showed.** With that many lanes on the simulator's disks, each node rejected its peers' first survey: `65538 is over the limit of 65536`. A node that crashes
every two seconds gets there in under two days.

**Cause.** Three messages list a shard's lanes, and their decoder had a limit that nothing else respected.

**Fix.** The limit is what a frame has room for, 2,097,152 lanes. That is 48 days of such crashes. No encoding changed.

**Test.** `TestAShardOfVeryManyLanesGoesOnWorking`.

**What was not done.** Lanes are still never retired. That needs all five replicas to agree that a lane is consumed for good, also one that returns with an old disk, which is a redesign.

**A wrong guess.** The first test wiped a replica, and it did not vote in time, which looked like a second fault. It was fetching the lanes, ten at a time and 250 a second.

**Cost.** None.
