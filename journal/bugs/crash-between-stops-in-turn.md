# A crash between clean stops kept the last three from resuming

**Found by** a model that read the code. On real processes, three operators stopped in turn. The fourth crashed and was started again, and then the last two stopped. After a reboot the last three saved nothing.

**Cause.** The last to stop name as referees those that they heard last, and kept that only in memory. The process that began after the crash had heard too few peers, so it left no mark.

**Fix.** (`protocol/host/departures.go`) When a peer's clean stop leaves a node without a majority, it saves who is left, and the order in which the others went. Its next process uses that order if it hears all who were left.

**Tests.** `TestTheLastThreeToStopResumeThoughSomeCrashedInBetween` and `TestANodeThatDidNotSeeTheOthersGoLeavesNoMark`, each with a break, and `TestANodeDoesNotGuessWhoStoppedWhileItWasDown`.

**What was dropped.** Always saving whom the node last heard. A node that is started alone after a stop of all five, and stopped again, would then name two peers at random. Today it leaves no mark, and any three that have not rebooted resume.

**What is left.** A model that tested the fix gave each operator two nodes, and 9 of 16 shards still waited. By reading, the order is kept by operator, and one counts as having stayed while any of its nodes is connected.
An order by node would need each shard's homes saved too, and was not built. `shards/crash-between-stops-with-two-nodes.sh` in knownbugs shows it.

**Cost.** Up to three small writes while the network stops.
