# A rebooked take was called saved, and its repeat blamed the teller

**Found by** a tester, who saw the blame once. The test for that found the rest.

**How it showed.** A recovery lost a desk's take and the teller's answer, and `reconcile` rebooked the take. A repeat stayed in doubt, and said that the teller had not answered.
`Find` and `Lookup` called the id saved, though the desk had got nothing, and the take might have been refused.

**Cause.** The chain recorded the rebooked take as a plain payment, so no reader looked for its verdict. And a missing verdict always meant a silent teller.

**Fix.** The chain records it as a take. One from before the last recovery that has no verdict says that the recovery may have lost that.

**Test.** `TestATakeWhoseAnswerARecoveryLostBlamesNoTeller`.
