# The heap outgrew its size, and its test failed now and then

**Found by** a model that reviewed the tests. `TestAKeptHeapIsResidentBeforeItIsUsedAndIsUsedAgain` failed 36 of 120 runs on four busy cores, with "1 collections, in 395 MiB" for a heap of 128 MiB.

**Cause.** There were two.

1. `heap.Keep` held the size only through Go's percent, which it corrected every 200 ms. An empty heap gets 3,100%, and Go applies that to whatever the next collection finds live. So 12 MiB of floating garbage allowed 395 MiB.
2. The test allocates about 12 GB a second. Go lets such a loop run on while its collector waits for a core, and a wait of 15 ms is 180 MiB. No setting bounds that.

**Fix.** `Keep` also sets Go's memory limit, an eighth to a quarter above the size, which Go applies at once. The test's loop shares one core with the collector and yields to it. Its workload and its limits are the same, and it has one more check: just after more becomes live, the goal must be within twice the size.

**What failed.** The limit alone left 8 failures in 120, which is how the second cause showed. One core without yielding left 9 in 600. A first limit could fall below what the process held, and Go then collected without a pause (22 collections), so it never does.

**Test.** The same one. It passed 900 of 900, six at a time on four cores. Without the limit the new check fails every time.

**Cost.** If the live heap grows by more than an eighth of the size within 200 ms, Go collects more often until the next correction.
