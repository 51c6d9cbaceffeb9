# A frozen tab blocked payments in all the others

**Found by** a model that tested what the code assumes about outside things.

**How it showed.** A tab was frozen in the middle of a payment. Another showed "Sending…" for good.

**Cause.** A frozen page keeps its Web Locks, and nothing bounded the wait for them.

**Fix.** After one timeout a tab goes on as another device would, which the chain makes safe. Each collection in doubt has its own place in the store for that.
The frozen tab's own payment is left to it, and stays in doubt. Stealing the lock was rejected: the tab could wake, and store a refusal of what the other had paid.

**Tests.** `TestAFrozenTabHoldsUpNoOther`, and in `ts/test/outcomes.test.ts`, "a tab that never gives up its turn holds up nothing".

**The store too.** A tab that froze inside an IndexedDB transaction still blocked the others, since a transaction that commits by itself first waits for its tab to take the results.
The store now calls `commit()` in the task that begins each one. `TestATabThatStopsInTheMiddleOfAStoreCallHoldsUpNoOther` first passed without that, since Chromium aborts the blocker after a minute.
So it also checks that the stopped tab's call succeeds.

**Cost.** Beside such a tab, each payment waits 7 s.
