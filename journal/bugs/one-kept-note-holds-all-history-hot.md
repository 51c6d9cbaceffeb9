# One unhandled note held all of a desk's later history in five stores

**Found by** a model that tested the core. A desk with no bookmark got one deposit, and then only paid. Nothing left the stores.

**Cause.** Nothing was dropped from the first transition with a kept note on.

**Fix.** Only its block stays, as [an island](../islands.md), which has the cost.

**Test.** `TestAnOldKeptNoteHoldsOnlyItsOwnBlockInTheStore`.
