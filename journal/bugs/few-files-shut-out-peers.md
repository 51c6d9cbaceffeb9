# A node with few open files shut out its peers

**Found by** a tester. With 256 files and peers of eight loops, writes stopped though three operators were up, and no log named the limit.

**Cause.** Such a node has 20 places for peers, and each loop of each peer dialled its own link.

**Fix.** All loops of a node have since come to share one link, which cures that case. The same places still ran out in silence with many operators, nodes or gateways.
So a start refuses a limit that has no place for every other operator, and says how many files it needs. How many nodes will dial is not known then, so a node that turns one away logs the limit.

**Tests.** `TestANodeWithFewFilesHasRoomForPeersWithManyLoops` and `TestAStartNeedsFilesForEveryOperatorsLink`.
