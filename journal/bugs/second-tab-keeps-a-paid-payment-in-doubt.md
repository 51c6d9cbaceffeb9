# A second tab kept a paid payment in doubt

**Found by** a model that checked the known issues.

**How it showed.** With the paying tab frozen, another had the new balance, and said "In doubt" for a minute.

**Cause.** The page took an outcome from the statement only for a payment that it no longer repeated.

**Fix.** It takes it for every payment in doubt, if the ref and the terms match. An order can also be withdrawn beside a frozen tab's lock, since only the teller ends it.

**Test.** `TestATabLearnsTheOutcomeOfAFrozenTabsPayment`.

**Cost.** None.
