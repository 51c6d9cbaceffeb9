# A crash between clean stops kept the last three from resuming

**Found by** a model that read the code. On real processes, three operators stopped in turn. The fourth crashed and was started again, and then the last two stopped. After a reboot the last three saved nothing.

**Cause.** The last to stop name as referees those that they heard last, and kept that only in memory. The process that began after the crash had heard too few peers, so it left no mark.

**Fix.** (`protocol/host/departures.go`) When a peer's clean stop leaves a node without a majority, it saves who is left, and the order in which the others went. Its next process uses that order if it hears all who were left.

**Tests.** `TestTheLastThreeToStopResumeThoughSomeCrashedInBetween` and `TestANodeThatDidNotSeeTheOthersGoLeavesNoMark`, each with a break, and `TestANodeDoesNotGuessWhoStoppedWhileItWasDown`.

**What was dropped.** Always saving whom the node last heard. A node that is started alone after a stop of all five, and stopped again, would then name two peers at random. Today it leaves no mark, and any three that have not rebooted resume.

## With several nodes an operator

**Found by** a model that tested that fix. It gave each operator two nodes, and 9 of 16 shards still waited.

**Cause.** A node kept one order, by operator, and an operator had stayed while any of its nodes was connected. A build that printed its records and marks confirmed it.
When node 1.0 stopped, 0.0 saved that operator 1 had stayed, since 1.1 ran. That node shared no shard with 0.0, and its stop saved nothing there.
After the crash operator 1 seemed to have left unseen, so 0.0 marked none of its 9 shards.

**Fix.** Each shard has its own order, of the nodes that held it. The record names them, since a crash forgets the homes. An operator leaves the order when that node is heard again, or another speaks for the shard.

**Why an old disk is still caught.** The order only chooses whom a mark names. Who may leave a mark, and how one is spent, are as before.

- Only a current replica is marked. A restored disk is unproven or bad, so its order is of no use to it.
- An image of the stop names the same two referees as the original, which had them record a higher epoch before it voted.
- The order lists only operators whose replica of that shard had answered this disk, or the one that handed the shard over. Peers that know a first disk do not answer a second.

**Tests.** `TestTheLastThreeResumeInEveryShardAfterACrashBetweenStops` fails in 7 of its 18 cases without the fix.
`TestASavedOrderOfStopsDoesNotLaunderAnOldDisk` puts back copies from before and after the stop, beside the two operators that lack a note.
`TestANodeDoesNotTakeASiblingForTheReplicaThatStayed` and `TestTheOrderOfStopsEndsWhenTheReplicasReturnOnOtherNodes`, which has a break, check that a node does not guess.
The fix left `NotePresence` with no test of its own, as two models that checked it saw. `TestTheOrderOfStopsEndsWhenTheNodesReturnAndSayNothingOfTheShard` and its break put that back.

**What is left.** As with one node, one that is still down when a peer stops does not know the order, and leaves no mark. After a reboot it needs three current peers, or all five.
So does one that crashes just after the peer's stop, before it has saved that. `shards/crash-between-stops-with-two-nodes.sh` kills at once, and so still failed in 1 of 7 runs that gave a verdict on a busy machine.
That run printed no records. Another, which timed out, restarted with the record from before the last stop.

**Cost.** Up to three small records for each shard while the network stops, and up to four as it returns. Each envelope, and each message about a shard, takes one look into a map that is usually empty.
