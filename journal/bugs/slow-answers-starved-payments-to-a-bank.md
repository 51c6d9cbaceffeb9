# Slow answers starved a desk's payments to its bank

**Found by** a model checking a record of requests against the promises.

**How it showed.** With 400 ms syncs, a trading desk's payments to its bank waited until their timeout and were refused, while all its others were saved.

**Cause.** Such a payment waits for a read of the roster, and after a second it is postponed, so that others can pass. If the answer came during that pause, the next draft had no use for it and forgot it.

**Fix.** Any answer ends the pause of the payments that were postponed for it. A model testing that found the id still closed with 400 ms syncs, where the payment runs out of time anyway. So a wait for the roster now leaves it open, as an outage does.

**Test.** `TestADeskPaysItsBankThoughEveryAnswerIsLate`. A first version, with a slow line, passed without the fix.
