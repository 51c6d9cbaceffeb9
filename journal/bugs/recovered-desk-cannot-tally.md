# A desk that replaced its key before the carry-over could not tally

**Found by** a model that tested the money fixes. It showed in 3 of 3 runs, and at `f7033b7` too.

**How it showed.** A desk of the first release was upgraded, and ran `desk recover`. `desk tally` then exited with 2, saying that no folder has the notes of that transition. The carry-over needs every desk's tally.

**Cause.** A recovery writes its transition with no folder, and `TallyOf` wanted an event for every transition but the join.

**Fix.** A tally does without any transition that the chain shows to have consumed nothing, and paid nothing under the first release. That also covers a policy or a recovery key that was stated from another folder.

**Considered.** Reading the header of the rebuilt event in the folder. There is none for the first of two recoveries in a row, nor before the new key has used the folder.

**What is left.** If a thief consumed or paid anything, only its folder has that transition, and the desk cannot tally.

**Tests.** `TestADeskThatReplacedItsKeyCanTally` fails without it, and the case passes on real processes. `TestATallyNeedsEachTransitionThatMayCount` guards its limit.

**Cost.** If the folders lack a transition, a tally reads the chain from there on.
