# A wallet was told a verdict that its next balance could lack

**Found by** a model that tested upgrades, which saw it once. The simulator shows this cause, though nothing proves that it was that run's.

**Cause.** An await that could not show its note to be on a majority gave it all the same, since the teller's transition is committed. The verdict was true, but another operator's fetch could miss the advice.

**Fix.** It gives nothing, or says that it is unavailable. The wallet then asks another operator, and fetches.

**Cost.** A payment is in doubt if the majority is lost between its teller's commit and the advice.

**Test.** `TestAnAwaitGivesNothingThatOnlyItsOwnOperatorHas`.
