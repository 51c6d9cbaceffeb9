# An upgrade needs three operators

**Problem.** With [one version at a time](one-version.md), writes stopped from the third operator's restart until the fifth's. So one late operator froze the treasury.

**Cause.** Only the marks of clean stops. The first two to stop name all four peers as referees, and need three of them. The third names the last two. No set of three new nodes has such a quorum.

**A disk that `c3bb6bc6` stopped cleanly cannot show enough.** C's mark names D and E. Suppose that C votes with A and B while D and E have recorded nothing.
An image of C's stop then still spends its mark with D and E, which cannot tell it from the real C. Those three would vote without what A, B and C had saved, after one restored disk.
So D or E must hear of C first, and they speak only the old protocol.

| Option | Result |
| --- | --- |
| Keep the messages that spend a mark the same in all versions | It helps only the next upgrade, and only while the late operators run. It is also a second protocol to keep for good. Not built. |
| Leave no mark if the program's file has been replaced | It helps only the next upgrade, and no container. Not built. |
| A signal for a clean stop with no mark | It saves only the retries of the calls under way, and `c3bb6bc6` lacks it. Not built. |
| **Kill the old program** | Chosen. A node that crashed has no mark, and its write counter proves its disk, so it votes at once. To the protocol the two versions are then a partition, which the simulator already runs. |

The kill had been tried, and was left out as a second procedure for one release. Now it serves the fifth, the sixth and every later one, so it is the only procedure, and needs no code in the node.

**Measured.** `promisecheck/upgrade` from `c3bb6bc6`, with three nodes an operator, 25,000 payments and a crowded machine: writes paused for 0.6 s, and every check passed.
The last two operators restart only once the first three have saved ten notes by themselves.

**What remains.** An operator that stops cleanly all the same, or reboots without a durable counter, does not count toward the three. Disks of the first three releases start unproven, so they still need all five.

From `31ef0d4c`, with each node killed again during its first start, the pause was 1.0 s, and no note or balance was wrong. One check failed: three nodes logged that a folder was empty or old.
Those were the folders of their new loops, which the killed start had just made, and which were empty.
