# A node that had lost its disk beside a dead sibling waited two graces

**Found by** a model that checked a record against the promises. The runbook says that such a node first waits out the grace. It took twice that.

**Cause.** With no table it knew only the first epoch, and claimed just above that. The peers answered with the dead sibling's later one, which looked like a rival's claim, and began the vacancy anew.

**Fix.** While three peers vote, a node with no table asks them for its operator's epoch. So the vacancy begins in that one.

**Test.** `TestAnEmptyNodeBesideADeadHolderWaitsOneGrace`, with a break. Real processes with a grace of 30 s now vote after 34 s.

**What is left.** The peers keep the answer in memory. If all of them have restarted since the sibling last spoke, it is two graces still.

**Cost.** One small question to each peer for each such shard.
