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

**A fourth cause, in the writer.** With half that scene's disk, one turn for each of 60 desks takes about as long as a payment's timeout. A desk signed its oldest payments, so its chain moved
and every payment still ran out of time. While it is being turned away and its turns are long, it now signs its newest ones, in smaller transitions. The others wait for a shorter turn, or their timeout.
The test is `TestADeskWhoseTurnsAreLongSignsPaymentsThatCanStillBeSaved`.

| The scene with half its disk | longest stall, on four to eight seeds |
| --- | --- |
| Refusing the oldest earlier, by the last attempt's time, which gained nothing | 13.0 to 16.1 s |
| The newest first | 7.5 to 10.4 s |
| That, with one transition in flight; dropped | 8.6 to 11.6 s |
| The newest first, in smaller transitions | 7.7 to 11.4 s, and over 10 s on one seed of eight |

**Left.** That seed's desk was refused at each visit for 8 s. A log of the queue showed turns kept in their order. But a refused desk stays away for a second, as it is told, and credit comes in bursts, which it can miss several times. So the scene keeps its larger disk.
The whole of `disk-bound.json` stalled for 9.7 s on a crowded machine, with 73% acknowledged. On a starved one, whose load process lagged by a second, it stalled for 19 to 21 s.

**Cost.** In an overload, transitions can take one more turn a second at each worker, which direct notes pay for. A desk's newer payments can then overtake its older ones.
