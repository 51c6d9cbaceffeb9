# One deposit stops a desk's mailbox while its sender's shard is down

**Found by** a model that tested [the fix for replaced keys](replaced-key-still-reads.md), which had caused it. Three nodes of ten were down. A desk in a healthy shard consumed nothing after a deposit from a bank in the other.

**Cause.** The Go writer asks the sender's shard whether its key was replaced, and gave up the whole page if that got no answer.

**Fix.** Only that sender's deposits wait, as in TypeScript.

**What failed.** That held for a few deposits. A model that tested the clients sent 2,500, and the order behind them waited for as long as the outage lasted. Each page waited for
its own timeout, and after 10 s the retry of the postponed notes sent the reader back to the front. Now a pass asks a silent shard only once, and a retry's 10 s begin only
when the pass has been to the mailbox's end. That holds for every kind of postponed note. A takeover also asked that question for each kept transition, and threw
the answer away, so 20 unhandled deposits held a standby up for 100 s. It no longer asks.

**Tests.** `TestADepositWhoseSendersShardIsDownHoldsUpNoOtherNote` and `TestManyPagesOfSuchDepositsHoldUpNoOtherNote`. The tester's order is now consumed after 4 s.

**Cost.** While that lasts, each pass over the mailbox waits for one timeout, and the deposit is not credited. A writer that never gets through its backlog does not retry a postponed note.
