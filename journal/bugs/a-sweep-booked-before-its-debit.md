# A statement counted swept money twice, if the wallet booked the sweep first

**Found by** CI, where `TestASweepCountsOnceInEveryPeriod` failed once: a period closed at 1,800 of 1,050.

**Cause.** A wallet takes a desk's share out of its own balance once it has looked up that desk's heirs. Its mailbox is read meanwhile.
If the mailbox answers first, one transition books the sweep and the next takes the share out. The statement gave a debit its sweep's date only if
the debit was booked no later. A delay of 200 ms in that lookup gave CI's failure at the first try.

**Fix.** The transition that takes the shares out is always a sweep's debit. `Client.LastWithDues` reads which one that is from the chain.

| Other options | Why not |
| --- | --- |
| Consume no notes until the shares are out | Chains of 31ef0d4c already have the other order, and a wallet could not receive while a desk's shard is silent. |
| Pair a sweep with any later debit | A sweep of wages that the wallet never collected has no debit. It would take a later loss, and change a period that had ended. |

**Tests.** `TestSweptMoneyCountsOnceWheneverTheChainTakesItOut` and `TestAChainTellsUntilWhenItCountedItsDues`. The test that failed is unchanged, and passed three of three runs with the delay.

**Cost.** A statement with balances reads a wallet's chain once more, if it lists a sweep.
