# Slow commits shrank a writer's window, and large ones kept a note out

**Found by** calculation, the real day on separate machines, and the simulator.

**How it showed.** Tellers whose commits took 0.5 s or more stayed seconds behind. On narrow links a stranger's note could be refused for over 3 s.

**Cause.** The window was what committed in 0.5 s, however long a commit took. And credit came back less often than a note waits.

**Fix.** The window follows the operators' time, and one small note in each patience needs no credit. See [the pace of desks](../pace-of-desks.md).

**Tests.** `TestABacklogGoesOnWhileEachCommitIsSlow`, with its break; `TestASmallNoteIsServedWhileTransitionsLeaveNoRoom`.
