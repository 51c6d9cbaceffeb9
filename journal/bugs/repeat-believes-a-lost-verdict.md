# A repeat believed a verdict that a recovery had lost

**Found by** a model testing the other fixes for recoveries. TypeScript's `retry` said `saved`, and the shop had nothing.

**Cause.** The wallet's shard kept the advice, and the teller's lost the payment. Any advice with the order's `Ref` counted as its answer.

**Fix.** One from before the last recovery answers no repeat, so the teller is asked. Of two verdicts that differ, `fate` takes the later.
Until the id is repeated, `fate` still goes by the lost one. That is open.

**Test.** `TestAVerdictThatARecoveryMayHaveLostAnswersNoRepeat`, for a store's repeat. The other paths have only the tester's scripts.

**Cost.** One small read for each repeat, and for each answer that is late.
