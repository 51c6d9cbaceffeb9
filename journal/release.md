# The last check of the fifth release

## Timings at 6078df48

Only small fixes and moves of files came after it. Times are in ms, and "withheld" is the CPU seconds that the host took. Every run acknowledged every note, with no violation.

| `peak-two-lost.json`, in turn | withheld | p50; p99 | window | stall | collections' p99 |
| --- | --- | --- | --- | --- | --- |
| 871c664 | 11 | 18; 58 | 92 | 188 | 173 |
| 6078df48 | 12 | 17; 54 | 66 | 109 | 220 |
| 871c664 | 14 | 17; 55 | 67 | 149 | 162 |
| 6078df48 | 7 | 15; 47 | 58 | 112 | 206 |
| 871c664 | 2 | 15; 46 | 57 | 127 | 136 |
| 6078df48 | 3 | 15; 59 | 75 | 116 | 204 |

[Three earlier pairs](peak.md#the-tick-is-held-to-2-ms) had a starved host, and were far worse for both.

| `wallets-two-lost.json`, withheld | p50; p99 | window | stall | purchases; verdicts |
| --- | --- | --- | --- | --- |
| 113 | 91; 613 | 991 | 1,154 | 5,211; 1,134 |
| 20 | 72; 453 | 818 | 1,187 | 2,648; 997 |
| 1 | 42; 233 | 465 | 853 | 3,061; 585 |

Of its polls, 19 to 39% were told "busy". `churn.json` at 1,000 a second had a p99 of 1,182, 1,021 and 839, and stalls of 3,373, 3,001 and 2,562.
`day-share-shops.json` and `far-apart.json` were not run. The last figure for the second is a window of 661 to 2,543, at 9247ad0.

## Long checks

These ran before the last change of code, which is one line of the freeze.

- `promisecheck/hosts` passed its whole plan.
- The upgrades from the four releases passed under load, and paused writes for 6.8 to 8.6 s.
- Of 139 outside cases that still apply, 138 passed, and one ran out of time. Of the other 21, four are known issues and the rest [are replaced](replaced/cases.md).
- Of 100,000 seeds, none broke a rule of safety. [Two](simulator.md) did not recover in time, or at all.

## Testers who wrote none of the code

Two recorded what clients saw under load and faults, at 887d3897: 556,715 saved writes on the operators' side, and 11,000 payments under 186 faults. Those records show no loss, fork or wrong sum.
Their aimed tests found the following. A third repeated the check after the fixes, with four such runs, and found the last two.

| find | outcome |
| --- | --- |
| `node ready` passed with the whole archive gone, so five swaps in turn lost history. | It waits until the archive is checked. |
| A shard's history could fill the disk that took it. | A move waits. A takeover can still fill it. |
| A node that was cut from its sibling missed a revocation. | Fixed |
| A wallet's statement counted a payment twice. | Fixed |
| A freeze erased a rival's limits. | Fixed |
| A replaced desk called a paid sale unpaid. | Fixed. In an outage, a new request now fails, with only `internal` as its code. |
| With two tabs, a saved payment stayed "In doubt". | Open |
| A change of limits could thaw a freeze that it had not seen. | Fixed, and not tested again by a tester |
| A replaced desk omits its standby's refunds. | Open |

## Tests that fail by chance

Two submissions failed on one racing test each. Running the tests many times, crowded and paused, showed two races in the product, both fixed: a web port that was closed twice, and a probe's socket that leaked into a child.
A kill now waits until the process has closed its sockets. Three tests can still fail on a machine that stalls for long. They are the demo's check, a refusal in an outage, and the restart after all five stop together.
