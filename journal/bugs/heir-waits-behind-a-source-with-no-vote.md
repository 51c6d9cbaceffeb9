# A shard's heir waited for ever behind a node that did not vote

**Found by** seed 6821 of the simulator.

**How it showed.** An operator restored its nodes' disks during a move, and then never voted in that shard again.

**Cause.** An heir that owes history leaves the shard with its source, which can serve that. This source had lost its vote, and so served nothing. The heir put off its fetching until it had caught up, so each waited for the other.
A real node's planner ends such a move once gossip tells it of the lost vote. That seed's operator has no planner.

**Fix.** The heir waits only for a source that votes. The source still keeps its copy for as long as the heir may owe.

**Test.** `TestAnHeirThatOwesDoesNotWaitBehindASourceWithNoVote`.
