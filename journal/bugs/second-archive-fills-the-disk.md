# A lost or damaged store wrote a second archive beside the first

**Found by** two models, which tested the core and the operator's tools. Three wrong bytes took a disk from 47% to 92% full, and the node declined notes.

**Cause.** The list of packs went with the store.

**Fix.** The new store [reads the packs that are there](../reusing-packs.md), and takes over those that lead to its chains. Nothing is deleted.

**Tests.** `TestANewStoreTakesOverTheOldOnesPacks`, `TestFiveLostStoresFindTheirHistoryBetweenTheirArchives`, `TestAnHeirOfASilentNodeTakesOverThePacksThatTheyShare` and `TestPacksOfTransitionsThatARecoveryLostAreNotReused`.

**Cost.** Such a node reads every pack that it did not write, its siblings' too if they share the archive. A move between two archives lists the heir's once.
