# Payments after the cures of the known losses

The cures added a clock, a mark and some questions to a payment's path. [Fewer calls](calls-of-a-visit.md) and [less work in the store](less-as-it-ages.md) took other work off it.
This is their sum, and does not part them.

`wallets-two-lost` ran whole, with real clients, 2 cores and one loop a node, on 32 quiet cores. `c3bb6bc6` and `cf122e5d` took turns, each with its own load.
Every payment was acknowledged, with no violation. Times are in ms, at the p99.

| run | window | purchases | verdicts | settling | calls declined for load | nodes' µs a payment | CPU withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Old 1 | 1,159 | 2,626 | 1,085 | 13,159 | 173,874 | 453 | 12.1 |
| New 1 | 845 | 2,504 | 1,055 | 5,254 | 83,419 | 419 | 5.7 |
| Old 2 | 800 | 3,051 | 947 | 13,797 | 186,329 | 440 | 4.1 |
| New 2 | 1,078 | 4,210 | 960 | 4,984 | 74,455 | 412 | 2.9 |
| Old 3 | 472 | 2,223 | 676 | 14,310 | 192,761 | 448 | 30.9 |
| New 3 | 896 | 2,970 | 1,049 | 3,763 | 80,866 | 408 | 2.6 |

Settling is back at the fifth release's 5 s, and a payment costs 8% less, though the host withheld more from the old runs.
The window and purchases gained nothing, and the whole run's ack p99 is worse: a median of 603 ms, against 473. The nodes are still overloaded on 2 cores.

The load collected its garbage once in each run, between seconds 28 and 33. In five runs of six the worst second was within about a second of that. So part of the window is probably the load's own.

The fifth release's published figures were a window of 465 to 991 ms, purchases of 2.6 to 5.2 s, and 449 µs a payment with no faults.
