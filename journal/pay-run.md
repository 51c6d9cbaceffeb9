# Why `pay-run` collapses

**It still does.** This traces it, and lists what was tried. Only the empty sign of use was kept.

All figures are single runs, unpinned, on a 32-core machine that ran nothing else. Its host withheld much CPU from some: those that lost over 40 core-seconds have a *.
[pay-run-trial.patch](pay-run-trial.patch) has the counters and the switches, and applies to `5463208d`.

## The busiest desk is starved of CPU

The notes without a receipt are payments that a desk refuses with 131,072 open. The busiest is offered about 24,000 a second for 10 s, so it must pay about 11,000 a second to refuse none.
It signs one transition of 1,024 payments at a time. In the payday that step takes up most of its time, and its pipeline is one to three deep. So it is not waiting for the nodes.
Nodes and load together keep the cores 80 to 90% busy, and a node's thread waits for a core about twice as long as it runs.

| cut to 10 s | signing one transition, ms | that desk's payments a second | ack p50; p99, ms |
| --- | --- | --- | --- |
| No polls | 65 to 80 | 12,000 to 14,000 | 133; 2,589 |
| Polls with no signs of use, two runs | 90 to 140 | 6,700 to 10,000 | 333; 4,488 and 228; 3,684 |
| Polls and signs give way at any backlog of 8 ms | 170 to 300 | 1,500 to 4,200 | Not recorded |
| Polls and signs give way on shared cores, signs are empty, and helpers spread | 120 to 155 | 5,100 to 7,200 | 671; 7,500 |
| The same, with exchanges made ahead | 140 to 270 | 3,000 to 3,600 | 1,602; 9,494 |
| Exchanges ahead, and helpers do not spread* | 150 to 1,250 | 500 to 5,800 | 2,755; 11,956 |
| Exchanges ahead, helpers spread, signs are empty, and admission is unchanged | 200 to 250 | 2,000 to 2,800 | 3,410; 11,108 |

Once the load had ended, the same desk signed a transition in 25 to 30 ms in the runs with no signs.

Cut to 13 s, which holds the whole payday, the share acknowledged was 84%* as it was, 89%* and 75%* with polls giving way on shared cores (the second with signs too), 89%* with them always giving way, and 94%* with no signs at all.
**So admission alone is unlikely to end it.** The desk misses the goal with no polls at all.

## What was tried

- **An empty sign of use (kept).** Signs were 31% of the load's CPU. Sealing a value that nobody reads was up to 9 of those points, and the exchange with the home is 14. The saving was not timed alone, and the nodes' cost is unchanged. TypeScript still seals a value.
- **Giving way** ([pay-run-give-way.patch](pay-run-give-way.patch), on `493a95cd`). All programs' use of a node's cores counts, a loop's queues share one trickle, and a sign of use is a claim.
  Signs are otherwise served as desks' transitions are, and even earn the polls more room. The patch also has the empty sign, and the next item.
- **Helpers that spread.** In a process with no idle processor, `InParallel`'s goroutines should stay on their parent's, and run in turn. Yielding once puts them in the shared queue. That is from how Go schedules, and one pair of runs cannot confirm it.
- **Exchanges ahead.** Goroutines derived the lines to queued payees, which are most of the signing's CPU. Signing took no less time, so its time is probably waits for a core.

With the patch a whole `pay-run` still refused payments, and neither it nor its parent had ended after 100 s. It also made `peak-two-lost` worse in one whole pair, so it was not kept:

| | window | stall | collections' p99 | polls' p99 | calls declined for load | nodes' µs a note |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 162 | 237 | 463 | 373 | 97 | 160 |
| With the patch | 141 | 1,231 | 1,047 | 3,713 | 12,710 | 159 |

Times are in ms. The stall was not traced.

## Wrong guesses

- That the nodes bind. With no signs their loops were 20 to 55% busy, and the desk still fell behind.
- That a thread's wait for a core tells a full machine from an idle one. The sample that sets the tick read 1 to 2 times the running time on an idle node too.

## Next

Time the parts of a desk's signing, and let it seal several transitions' outputs at once. Run the workload pinned, to see whether a desk with cores of its own suffers at all.
