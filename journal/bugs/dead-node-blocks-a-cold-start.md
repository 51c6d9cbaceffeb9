# One dead machine stops half the shards after a general power cut

**Found by** a model that tested operators with several nodes. Nine of ten nodes came back, and 520 shards never voted. The dead node's sibling logged nothing.

**Cause.** The sibling claims only if three peers vote. Those are unproven, and can vote only once they have heard its operator.

**This stall stays, since any cure loses data.** Call the dead node X, at operator 0. Take two histories that are the same up to a moment T.

1. At T all lose power. X is destroyed, and the other nine boot.
2. At T operators 3 and 4 lose power, and so does X's sibling. The disks of operators 1 and 2 are imaged. X, 1 and 2 are a majority, so they must save a note, and do.
   Then they lose power too. 1 and 2 are put back to their images, the same nine boot, and X is late.

Each of the nine disks holds what it held at T, bit for bit, in both. No write counter has outlasted the reboot. So the nine run alike for as long as X stays away, and any rule that resumes in the first resumes in the second.
There a fetch then misses a saved note that is on X's disk, or a chain forks. Two disks were restored, and only a timeout gave up the third.

| idea | why not |
| --- | --- |
| The other four are all whole, so they have every note. | In the second history they look just as whole. |
| Each of the four shows that it heard the others up to the moment of the cut. | So do the images. They need not be taken at T exactly, only before their nodes have saved that 3 and 4 are gone. |
| A node tells its sibling before it votes with a bare majority. | The sibling may be down, and writes must go on. |
| A bare majority waits before it votes, and the clocks show that the outage was shorter. | The wait would have to outlast a power cut, at each failure of two operators. |
| Resume, keep X's copy, and merge it when X returns. | That brings the note back, but the answers meanwhile were wrong, and a fork cannot be merged. |
| The promises count a silent node among the two lost disks, so the second history has three. | They do so while three others vote, and have all that it had. Here nobody would have lost a third disk until the timeout gave it up. |

So the difference must come from outside the nine disks. [Durable counters](../../docs/runbook.md#a-durable-counter) at three other operators give it: those vote at once, and the sibling takes over after its grace.
Without them only a person knows whether X's disk is gone, or whether the others were restored.

**What was done.** The sibling names the silent node and the way out, in its log and in `node status`: start that node, or start its index on an empty disk.

**Tests.** `TestADeadHolderIsNamedAfterAPowerCutOfAll` has the first history, and `TestNoTimeoutGivesUpTheLastCopy` the second. Each has a break. `shards/dead-node-blocks-a-cold-start.sh` in knownbugs shows the stall.

**What failed.** Two versions let the sibling claim after its grace, and [both lost notes](late-boot-and-one-restore-lose-notes.md).
