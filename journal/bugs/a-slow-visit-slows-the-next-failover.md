# A wallet's slow visits made it wait 500 ms for a frozen operator

**Found by** tracing the slowest visits of a small `visits` with two operators lost. A receipt's p99 was 345 ms on idle nodes.

**Cause.** A wallet gives its first operator twice the wait of its last two visits. That wait included its own process's delays and the nodes' lag, and was kept for ever.

**Fix.** [It counts only what the line may have caused.](../lag-feeds-itself.md#the-causes) The p99 is then 77 ms.

**Test.** `TestAWalletTakesNoLagAndNoWaitOfItsOwnForALongLine`.
