# A waiting desk and `reconcile` moved one folder at once

**Found by** CI on a loaded machine, where `TestRunningDesksWaitAfterARecoveryAndGoOnOnceReconciled` waited in vain for a deposit. On crowded cores it failed in 15 of 96 runs, and with the fix in none of 72.

**How it showed.** The desk ended just as it was reconciled, and called its state folder damaged.

**Cause.** Both set a folder with lost transitions aside. One renamed it while the other was reading it. The folder's own lock is inside it, and a snapshot takes none.

**Wrong guess.** That the desk had met the loss before the mark was set. Delaying the mark by 5 s did not show it.

**Fix.** They take turns, by a lock beside the folder.

**Test.** `TestAFolderThatManySetAsideAtOnceIsMovedOnce`.

The same runs showed that the test's restored nodes can resume by themselves before all have agreed to a merge. `node recover` then marks nothing, and says so.
The test demanded a merge, and now runs `node mark-recovery` in that case, as the runbook says.
