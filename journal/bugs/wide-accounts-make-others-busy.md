# Wide accounts made others' payments busy

**Found by** a model trying the suspected faults, with all five nodes on one core.

**Cause.** A transition cost its token one unit, though every node works for each desk of its account.

**Fix.** It costs at least one unit for each 16 members beyond 128, so 57 with 1,024. A transition that pays as many notes costs no more than before.

**Test.** `TestATransitionIsChargedForTheWidthOfItsAccount`.

**Cost.** With a default token, a desk in a treasury of 1,024 commits 17 transitions a second at one node. Its payments then share them.

**What remains.** A rate that is more than the machines can do still overloads them, with accounts of any width.
