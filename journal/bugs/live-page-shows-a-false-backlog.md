# An operator that had lost its disk showed a false backlog

**Problem.** Its page showed notes waiting at a teller for seconds after they were consumed. It could also say that none wait while 20,000 did.

**Wrong guess.** Skipped history, whose consumed notes a replica cannot tell from waiting ones. That can happen, but wiping an operator under steady purchases, a payroll or the demo showed nothing.

**Cause.** It took purchases that stop just as the node catches up. The replica then has the notes, misses the last commit, and learns of it only at its next routine comparison. In one of ten wipes a mailbox showed 20 for 3 s, and had at most 12.
The empty list was a census from during the catching up, which is kept for 0.8 s.

**Rule.** Depths count as the network's only once every replica has compared itself with a majority since it began, and while no history is owed. A census from before that is dropped.
The first viewer has that comparison made, which also fetches the missed commit. So a node that nobody watches pays nothing.

**Test.** `TestLivePageOfAnOperatorThatLostItsDiskGivesOnlyTrueDepthsUnmarked`. It meets the old census far more often than the missed commit, which was checked by repeating the ten wipes.

**What is left.** After a cut that a running node does not notice, a depth can be too high until that routine comparison.
