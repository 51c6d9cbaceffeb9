# A payment that was saved late was in neither day's statement

**Found by** a model that tested the clients.

**How it showed.** A desk's line hung over midnight, and the day was exported meanwhile. Neither that statement nor the next had the payment, and neither warned.

**Cause.** A row is dated when it is signed, and the chain does not say when it committed.

**Fix.** No reader can foresee a late commit, but one can wait for a later one. [A period is provisional until then](../network-time.md#periods-that-end).

**Tests.** `TestADesksPeriodIsFinalOnlyOnceItHasSavedSomethingLater`, and `TestAPeriodIsProvisionalUntilSomethingLaterIsSaved` on real processes.

**Cost.** A stopped desk's last period stays provisional until it writes again.
