# A leaver's old money stayed at a teller

**Found by** a model testing upgrades. A debt of 400 to a desk was swept after that desk had left. It was in no balance and no suspense list, and could not be recalled.

**Cause.** Only a desk's own writer fetches what is in its account, and a desk that has left has none.

**Fix.** A teller keeps no money for a key that can give no order. It empties such an account to the last heir, or else to suspense.
It looks at its start, at each new roster and after each change to that account, so the order of events does not matter, and what `31ef0d4c` stranded is freed too.
A check in the sweep alone would have missed a desk that leaves after the sweep.

**Test.** `TestATellerKeepsNoMoneyForADeskThatHasLeft`.

**Cost.** One map lookup in each of a teller's transitions, for each desk that has left and whose home it is.
