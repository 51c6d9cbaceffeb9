# On slow disks, a desk stood still for 20 s while notes flowed

**Found by** the benchmark's `disk-bound.json`. A build that logged each writer's attempts showed one small transition told "busy" five times in a row, at the same operator.

**Causes.** All were in admission, and each alone kept the stall.

- A refused transition came back as a newcomer, so a long overload was a lottery. A connection that had been served even waited behind every new one.
- Each worker has its own queue. One large transition cost its class the share of many seconds there.
- On a slow disk, credit comes back a few times a second, and all of it went to the worker that looked first.

**Fix.** A connection or token that was refused with nothing served comes back at the front, for one job (`admit/passed.go`). A worker that has served no transition for a second serves one next,
even without credit, if the node has had some within half a second. So the overdraft stops when it is not repaid.

| `disk-bound.json` cut to 25 s, one run each on a crowded machine | longest stall |
| --- | --- |
| With the first cause mended | 17.5 s |
| With all three | 8.2 s |

The whole workload stalled for 23.7 s before, 21.1 s with the first mended, and 22.9 s with the first two.

**Tests.** `TestADeskIsServedThroughALongOverload` and `TestATransitionIsServedWhileOtherWorkersTakeAllTheRoom`. `TestRefusalsEarnATokenWithManyConnectionsNoLargerShare` guards the tokens' shares.
The scene `many-desks` is new. Its nodes have one worker, so it shows only the first cause: 9.3 s before, and 6.0 s after.

**What failed there.** Telling a refused desk to come back at once gave 8.4 s. Counting refusals into a writer's estimate of a commit gave 6.2 s.

**Left.** With half that scene's disk, one turn for each of 60 desks takes about 5 s, and a desk still stood for 12 s.

**Cost.** In an overload, transitions can take one more turn a second at each worker, which direct notes pay for.
