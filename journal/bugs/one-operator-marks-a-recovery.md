# One operator's slip stopped every payer

**Found by** two testers: one read what the mark trusts, and one ran `node recover` after a plain power cut.

**How it showed.** After one operator's `node mark-recovery`, on a network that had lost nothing, every desk and teller waited for `reconcile`, and all offers ended.
So they did when one operator ran `node recover` while the fifth was still starting.

**Cause.** The command raised the mark on one node's word. And `caughtUp` marked a merge of unproven disks if its own node agreed.

**Fix.** [Both take a majority of the operators](../marks-by-three.md).

**Tests.** `TestAMarkTakesThreeOperatorsAtOnce` and `TestAPowerCutIsMarkedOnlyIfThreeAgreeToAMerge` in the simulator, with four breaks. `TestTwoOperatorsMarkNoRecovery` on real processes.
