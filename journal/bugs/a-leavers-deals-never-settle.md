# A desk that had left could settle neither its take nor its cancel

**Found by** a model that tested the rules of outcomes on real processes. A take that had been saved was in doubt again after the removal, and `cancel` kept saying to repeat it.

**Cause.** A leaving desk consumes no return, so a take's answer went on to its heir, and no chain that the desk can read had it. A cancel needed a commit, which a closed chain denies.

**Fix.** Every desk keeps the record of an unanswered take that limited desks had. It cannot leave while one has no answer, and commits the answers that wait before its last transition.
A cancel is then settled from the closed chain, as a payment is.

**Rejected.** Asking the teller afterwards: a closed mailbox takes no answer. Holding up the hand-over: that would stop a desk's estate for a silent teller, where only its removal need wait.

**Cost.** About 25 bytes in each of the two transitions of a desk's take. A take from the day of a recovery or before, or of a replaced key's desk, holds up no removal, since its answer may never come.
That take, and the deals of a desk that was abandoned, can stay in doubt.

**Tests.** `TestADeskLeavesOnlyWithTheVerdictsOnItsTakes`, `TestADeskThatHasLeftSettlesItsCancels`.
