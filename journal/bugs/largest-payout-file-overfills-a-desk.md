# The largest payout file did not fit the chart's desk

**Found by** a tester. Even a dry run of 2.5 million rows took a running desk to 2.7 GiB, where the chart allows 2.

**Cause.** Only nodes and gateways set a limit for their heap, so a desk's doubled before it was collected.

**Fix.** Every command keeps its heap to three quarters of the least of `GOMEMLIMIT`, its container's memory and its machine's. A desk with under 2 GiB refuses a file that it could not hold. See [the numbers](../memory-limits.md).

**Tests.** `TestTheHeapGetsAPartOfTheLimit` and `TestAFileThatWouldNotFitTheMemoryIsRefused`.
