# Two containers shared one write counter

**Found by** a model that tested the operator's tools. Two nodes had their disks at the same path inside their containers, and `runtime` in one folder of the host. It showed in two ways:

- A plain restart counted as a lost disk, and with two other operators down, writes stopped.
- A restored disk voted at once. Acknowledged notes were missing, and others were consumed twice.

**Cause.** The counter's file was named by the boot and the data's path alone. And `Host.Start` called a disk current if the counter named the disk that an earlier start had seen there, which was the sibling's.

**Fix.** The name and the checksum of a counter hold the network's id and the node's number, and the file is locked. The disk keeps its earlier id for only the one round in which the counter cannot have heard of the new one. The first start of this release takes the old counter's stamp over and deletes that file, so an upgrade is no reboot, and an older program finds no stale counter.

**What failed.** The first fix dropped the earlier id altogether. The simulator then saw a node distrust its disk a second time, after a crash in that round.

**Considered.** Taking the old counter only if the new one is missing looked simpler. But after going back to an older program and a reboot, a durable new counter would be the stale one. So an old counter that exists always wins, unless the node noted a later one.

**Tests.** `TestNodesWithTheSamePathsHaveACounterEach`, `TestACounterServesOneProcessAtATime` and `TestAnEarlierReleasesCounterIsTakenOverOnce` in internal/node/disk, and `TestACounterThatNamesAnotherDiskNeverVouches` in internal/protocol/host.

**Cost.** Containers that shared a counter may catch up once more at the upgrade. Going back to an older release counts as a reboot.
