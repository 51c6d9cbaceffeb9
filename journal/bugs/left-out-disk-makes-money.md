# A left-out disk made money if its operator had not voted since the recovery

**Found by** the author of [the rule for given-up copies](../given-up-copies.md), who listed it as open. The runbook forbade the step.

**How it showed.** All five were restored and resumed. One operator was down for the mark, and came back on its old disk. Its peers fetched the lost payments' notes, whose debits were gone.

**Cause.** A disk was suspect only if another had outranked it, or had voted under the mark.

**Fix.** [A disk that missed a resumption and the mark after it is left out](../left-out-copies.md). It [could still outrank its restored peers](left-out-disk-outranks-its-peers.md).

**Tests.** Ten scenarios in `traps/leftout_test.go` with nine breaks, and `TestADiskThatMissedARestoreAndItsMarkBringsBackNoPayment` on real processes.
