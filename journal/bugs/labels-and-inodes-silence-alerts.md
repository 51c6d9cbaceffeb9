# A target's label silenced two paging alerts, and a disk with no inodes raised none

**Found by** a model that ran Prometheus with the target label `operator`, and a node on a small tmpfs.

**Cause.** Prometheus renames a metric's label to `exported_…` if the target has one of that name. The rules summed `without (operator, name)`,
and so summed nothing. The same could happen to `reason`, `outcome` and `credited`. `noterelay_disk_full` went by free bytes alone, and an exhausted quota ended the process.

**Fix.** No expression names a label of ours, and a test reads the rules for that. The programs export the sums as metrics with no labels.
A disk is full if it is short of bytes, has no inodes, or has failed a write with `ENOSPC` or `EDQUOT`. A counter of those failures covers a node that is up again at each scrape.

**Weighed, not built.** Matching both spellings doubles each rule. Renaming the labels breaks dashboards, and only moves the clash.
Writing a test file in each scrape would hang the scrape with the disk, and so lose `noterelay_disk_hung`.

**Tests.** `TestNoAlertNamesALabelThatAScrapeCanRename`, `TestTheAlertsFireWhenTheyShould` and `TestTheMetricsTellOfADiskThatIsFullWithBytesToSpare`.

**Cost.** `DecliningWrites` no longer names the reason. `OperatorNotVoting` fires once for each set of target labels. An exhausted quota shows only once a write fails.
