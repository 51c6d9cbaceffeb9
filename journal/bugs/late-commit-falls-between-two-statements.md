# A payment that was saved late was in neither day's statement

**Found by** a model that tested the clients.

**How it showed.** A desk's line hung over midnight, and the day was exported meanwhile. Neither that statement nor the next had the payment, and neither warned.

**Cause.** A row is dated when it is signed, and the chain does not say when it committed.

**Not fixed.** [No reader of the chain can](../dating.md#what-is-not-fixed). The command now warns that such a period can still grow, and names the `--after` that misses nothing.

**Tests.** `TestAPeriodThatCanStillGrowSaysWhereToGoOn`. `money/late-commit-falls-between-two-statements.sh` in knownbugs still shows the bug.

**Cost.** The warning also comes for a desk that is only idle.
