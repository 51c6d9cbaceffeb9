# What the cases of the known bugs gave after the fixes

The testers of `04f6aac` left 140 scripts, each of which shows a bug on real processes or guards an earlier fix. They ran four times, five or six at once on ten cores.

| commit | the cores | pass | besides the two that always fail |
| --- | --- | --- | --- |
| 148c9ff | shared with seeds at idle priority | 138 | |
| 148c9ff | shared with much other work | 137 | Clients missed the one good operator, in one call. |
| 148c9ff | the same, at a load average near 200 | 133 | That again, in 712 calls. A wallet's payment waited 3.3 s beside a stranger's requests. A flooded desk's two payments were not saved. Two gave no verdict: hung disks, and full mailboxes. |
| 1c4dce0 | not shared | 137 | Hung disks gave no verdict, since [a write ended in doubt](bugs/hung-disks-leave-a-new-write-in-doubt.md). |

The two that always fail are [three old disks](old-disks.md) and [a dead node after a power cut](bugs/dead-node-blocks-a-cold-start.md). The failures on crowded cores were not traced.

At 4dd12d7, the cases of the nodes' losses ran five times, with those of a reboot during a move and of a seat's new holder. Those of money, security, wrong answers and earlier fixes
ran three times. All passed each time, but for the same two. At 8d6b32a, the local independent check held all 52 rules with three nodes an operator, and the upgrade check
passed from `e5b2282`, `b39d9fb`, `04f6aac` and `f7033b7`. An earlier run of `endurance.json` at 2,000 notes a second, on crowded cores at 05d3d14, left 171 notes unacknowledged.

At 148c9ff, 4 of the seeds from 1 to 100,000 failed, and none lost or doubled a note. [41000 and 56800](bugs/refused-desk-waits-for-itself.md) are fixed,
[71707](bugs/seeds-that-the-simulator-misjudged.md) was the simulator's fault, and [65720](bugs/swamped-sibling-is-called-down.md) still recovers too slowly.
