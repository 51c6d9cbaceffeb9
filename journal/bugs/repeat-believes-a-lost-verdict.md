# A repeat believed a verdict that a recovery had lost

**Found by** a model testing the other fixes for recoveries. TypeScript's `retry` said `saved`, and the shop had nothing.

**Cause.** The wallet's shard kept the advice, and the teller's lost the payment. Any advice with the order's `Ref` counted as its answer.

**Fix.** One from before the last recovery answers no repeat, so the teller is asked.

**Test.** `TestAVerdictThatARecoveryMayHaveLostAnswersNoRepeat`, for a store's repeat, and `ts/test/recovered.test.ts`, for a verdict in the mailbox. Go's look there has none.

**Cost.** One small read for each repeat, and for each answer that is late.
