# The form gave one take the outcome of another

**Found by** the tester of the pages (P1). The form said "Nothing was traded" of a take that was filled.

**Cause.** Activity went by the statement, and the form by the store. Once the statement had the verdict, no row was in doubt, so nothing settled the stored take. Its follower stayed, and later wrote into the next take's notice.

**Fix.** Rows and forms both read `Session.deals`, which has the statement's verdict by `decisionOn`. Settling goes by the store. A form follows only its latest deal, by its id.

**Test.** `TestTheFormGivesNoTakeTheOutcomeOfAnother`.
