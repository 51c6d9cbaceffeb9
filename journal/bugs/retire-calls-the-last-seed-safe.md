# `node retire` called the last live seed safe to switch off

**Found by** a model that tested operators with several nodes. It retired both of an operator's seeds in turn, and clients then could not reach it.

**Cause.** The command only checked that the network file listed another seed, and not that this seed still ran.

**Fix.** It dials the other seeds, and needs one that says that it is another node, and is not retiring. It checks again before it says "safe",
since two retirements can run at once.

**A wrong guess.** The first fix told nodes apart by their addresses. A model that tested it gave one node two, and the node took itself for the other seed.

It also advised adding a node when a sibling merely ran an earlier release. It now advises the upgrade.

**Tests.** `TestTheLastSeedThatStaysDoesNotRetire`, `TestASeedOfAnEarlierReleaseCallsForAnUpgradeAndNoOtherNode` and `TestANodeDoesNotTakeItselfForAnotherSeed`.

**Cost.** The node's machine must be able to dial another of its operator's seeds. A node retires only once all its siblings are upgraded, since
no seed can say before then which node it is.
