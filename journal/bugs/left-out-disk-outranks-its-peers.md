# A left-out disk ended the restored nodes, and then made money

**Found by** a tester, on separate processes, 9 times of 9.

**How it showed.** Four operators restored backups, marked the recovery and paid on. The fifth then started. Each node that had restarted since its backup exited as replaced. With two of them started again, 1,000 became 1,300.

**Cause.** The old disk knew the epochs of their abandoned lives, and told them. Two bad disks and a left-out one are too many, so it was merged.

**Fix.** [Epochs compare only within an era](../eras.md).

**Tests.** `TestRandomRestoresLeaveOutTheDisksThatWereAway` and the scenarios beside it in `traps/abandoned_test.go`, with their breaks.
