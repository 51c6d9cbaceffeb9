# A catch-up could fetch a long chain twice

**Found by** `TestPagesThatTakeSecondsAreNotAskedForOverAndOver`, when an unrelated change drew its random numbers anew.

**Cause.** A node whose first question is answered slowly asks a second peer. Peers keep certificates at different numbers, so both pages could advance the chain, and each then asked its peer for a whole series. Nothing was lost, but the slow link carried the chain twice.

**Fix.** While a series is asked for, only its own peer's answer ends the pull.

**Test.** The same one, which now runs on twelve seeds. Seed 10 served 1,280 transitions of 640 without the fix.

**Cost.** None.
