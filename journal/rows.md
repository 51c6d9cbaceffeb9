# The targets' rows at `9247ad0`

[Performance](../docs/performance.md) gives ranges, and this page the runs behind them. Times are in ms unless stated. Each list is three runs, in order.
"Old" is `b39d9fb` built at `f15e9c5`, in turn with the new build and under its load program. Every run that ended had no violation.
"No majority" was said only in three draws that cut an operator off. It is not counted for `churn.json`.
[Separate machines](separate-machines.md) have their own page.

## The rate held

`peak-two-lost.json --search --opaque --resolution 15`, cut off after 160 s. Each entry is a rate and its worst window.

| search | held | runs |
| --- | --- | --- |
| New, 1 | 24,014, and cut off before it tried 27,617 | 42,000: over 50. 31,759: 81. 18,158: 32. 24,014: 30. |
| New, 2 | 36,522 | 42,000: 59. 31,759: 37. 36,522: 48. |
| New, 3 | 42,000 | 42,000: 47. 55,545: 62. 48,300: 54. |
| Old, 1 | 15,653 | 18,000: 58. 13,611: 29. 15,653: 34. |
| Old, 2 and 3 | 23,805 or 27,376 | Both were cut off, and their figures lost. That range is inferred from the rates that they had reached. |

So the gain is about one and a half times, and not three. The [floor](data-path.md#the-roofline) has a p99 of 18.5 at 100,000 a second, for 1.35 cores a node.
The product takes that much CPU at 40,000.

## Steady traffic

| | new | old |
| --- | --- | --- |
| `peak-two-lost`: worst window | 84, 67, 50 | 102, 180, 237 |
| Its stall | 261, 206, 124 | 248, 255, 230 |
| Its settle p99 | 377, 423, 355 | 432, 528, 659 |
| `peak`, 30 s: p50 | 9.8, 18.1, 10.5 | 9.3, 10.4, 10.7 |
| Its p99 | 21, 52, 24 | 50, 54, 68 |
| Its µs a note | 153, 168, 158 | 196, 197, 196 |
| `peak` at 5,000 a second: the busiest node's cores | 0.54, 0.60, 0.58 | 1.08, 1.11, 1.10 |
| Its p50 | 6.7, 6.9, 6.7 | 4.4, 4.6, 4.4 |
| `versus`: thousands settled a second. NATS had 94, 93, 101. | 322, 264, 300 | 367, 352, 335 |
| Its thousands acknowledged a second | 358, 303, 334 | 379, 363, 348 |
| Its p99 | 1,015, 679, 728 | 1,975, 1,291, 1,168 |
| `hot-desk`, sealed: thousands drained a second | 107, 110, 116 | 113, 93, 108 |
| Its worst window | 149, 141, 201 | 144, 861, 282 |

The host took far more CPU during the second round of the new build, and during `hot-desk` and the next table.
**`versus` is still slower than the old build.** In a profile, hashing is 19% of a node, copying 15%, the kernel 15% and the loop 28%, and a fifth of the cores stand idle.
Whether the load program limits the sealed drain was not tested. It used 13 cores.

## Hard traffic

| | worst window | polls told "busy" | collections told "busy" |
| --- | --- | --- | --- |
| `pay-run`, all cores | 615, 777, 445 | 10, 10, 6% | 3% |
| `pay-run`, 2 cores a node | 1,330, 1,309, 1,147. Old, once: 718. | 25, 18, 12%. Old: 40%. | 3 to 4%. Old: 9%. |
| `overload`: the worst second from 20 s on | 49, 32, 43 | About 1% | None were offered |
| `far-apart`, all cores. Its worst second from 32 s on was 461, 236, 189. | 1,111, 2,543, 661 | 1, 14, 0.3% | 1, 3, 0.3% |
| `busy-wallets` | 12.0, 10.5, 8.0 s | 66, 57, 60% | 4 to 5% |

`busy-wallets` saved 12,370, 14,160 and 14,447 a second. The old build, once and stopped after 5 s, saved 6,388. Its limit is the loop, whose profile is flat.
`e5b2282` ran once, with its own load program. It acknowledged 60% of `pay-run`, did not finish `overload` in 75 s, and was not run on `far-apart`.

## Slow disks and restarts, at `2278987`

The load had 10 cores, and tests ran on 12 others. Notes were opaque, except in `crowded-sockets`.

| | runs |
| --- | --- |
| `two-ailing`: worst window; stall | 344, 362, 281; 1,850, 1,013, 1,127 |
| `ailing-needed`: saved a second during the cut; stall | 2,907, 1,777, 1,324; 12.5, 12.1, 12.3 s |
| `disk-bound`: acknowledged; the worst 5 s; the best | 87, 87, 84%; 3,726, 4,838, 2,407; 9,885, 10,517, 10,429 |
| `restart-in-turn`: worst window; the slowest to be level | 52, 27, 29; 7.2, 3.9, 3.7 s |
| `crowded-sockets`: worst window | 134, 163, 170 |

## At `9e440f1`

| | runs |
| --- | --- |
| `peak-collecting`, opaque, 20 s, 4 cores a node: worst window; collections' p99 | 34, 28, 55; 125, 104, 151 |
| Three nodes of one network restart, with 30 million notes waiting | They vote after 0.53, 0.63 and 0.87 s. |
| `BenchmarkTakeover/paid=5`, beside other tests | 3.0 s, the mean of three. The new desk needed 133 s to write its first archive. |
| `churn.json` at 4,000 a second, on all 32 cores: ack p99 | 11,495, 670, 1,354. The first left 5 of 480,000 unacknowledged. At `5983ef7` a run had collapsed to 53%, but on a more starved host, so the cure is not proved. |
| `peak`: thousands offered and saved a second, opaque, 6 s | 40: 40. 80: 79. 180: 150. 400: 203. |
| `pay-run`: the same | 25: 25. 50: 50. 120: 97. 250: 106. |
| `versus`: the same | 170: 170. 350: 306. 700: 293. 1,500: 308. |

No mix saves less as more is offered. The highest loads are only two to five times what was saved.

## Thirty draws

Seeds 2701 to 2730 ran at full rate, on three commits shortly before `9247ad0`. None had a violation. Only 2709 left notes unacknowledged, 17% of them:
15 nodes on 10 cores, far apart, with a wipe and a sevenfold burst. It was not mended. The next worst windows were 7.6, 7.2 and 6.6 s.
Two of those had slow disks or links, and all had distance. Draw 2724 seemed to hang, but the benchmark was only collecting 240,000 wallets slowly.
