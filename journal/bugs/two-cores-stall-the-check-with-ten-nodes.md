# On two saturated cores, the check with ten nodes finds stalls

**Found by** a model that ran the README's test command on two cores of a crowded machine. `TestThePromisesHoldThroughALongOutageAndRecoveriesWithTwoNodesEach` failed in five runs of five:
payments stood still for 11 to 26 s. Nothing was lost. On two cores of its own it passed, in one run, with a longest stall of 3.5 s and next to no idle time. On one core it failed, with stalls of over a minute.

**Cause.** The test asserted a speed. Linux shares CPU between sessions, and each node has its own. So all the check's clients together got 15 to 22% of a core while ten nodes ran, where they use about 40%.
The nodes' profile was flat. In the starved process a desk's restart took about 3 s of the 4 s between its crashes, and the round trips to its first payment or consumed note took the rest.
On one core such a desk ran out of money, since it consumed nothing. The desks that were not restarted went on paying, in about a second a payment.

**Fix.** The product is unchanged. By default the two local tests are now [untimed](../../promisecheck/README.md#untimed-runs): they wait until every kind of write is saved again, where they allowed each stall 10 s.
Their nodes also yield to the load. CI runs them so, and again with `-timed`, which has the old load, faults and limits.

| two cores beside two busy loops, which leave little more than one | the wait after the long pause | the whole first fault |
| --- | --- | --- |
| nodes at the load's priority | 12.8 s | 186 s |
| nodes at nice 5 | 3.8 s | 106 s |

Each is one run. The second passed, with a stall of 16 s that the old limit would have failed.

**Test.** `TestAWaitFailsUnlessEveryStreamSavesANewWrite` and `TestAnUntimedRecordIsExcusedOnlyTheLengthOfStalls`. A build whose desks paid no more after an outage failed an untimed run.

**Wrong guess.** That it was new, since release `f7033b7` passed once. Its next two runs failed in the same way, and so did each mix of its nodes and client with today's.

**Cost.** An untimed run misses a stall that ends by itself within a minute. CI takes a few minutes longer.

**Left.** Any wait still ends after a minute, and "outages refuse" and "latency returns" are unchanged. On one core, `node recover` once took longer than that minute,
and another run had [new writes in doubt](hung-disks-leave-a-new-write-in-doubt.md) in an outage.
