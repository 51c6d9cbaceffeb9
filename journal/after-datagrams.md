# `wallets-two-lost` after datagrams

This times `1796f861` against the last release, `c3bb6bc6`. It is the sum of all changes, and does not part them.
Wallets now visit by datagram, but this workload's wallets keep their connections open. **`visits` was not run, so nothing here measures datagrams.**

**The new version beats the release in each pair, and shows no gain over [`c6c7342c`](after-the-loops.md#wallets-two-lost).**
It meets the goal for settling. It misses those for the window and CPU in every run, and the one for purchases in two of three.

## Method

The workload ran whole, with real clients, on a 32-core AMD EPYC machine that ran nothing else. It offers 15,000 payments a second to five nodes of 2 cores each. One operator is killed at 10 s, another is frozen at 16 s, and both return at 34 s.
Old and new took turns, with no warm-up, and each built its own load. These are all the runs.

```sh
go build -o nr ./cmd/noterelay
./nr bench workloads/wallets-two-lost.json --server-cpus 0-9 --client-cpus 10-31
```

**The host was crowded.** It withheld 29 to 728 s of CPU from a run, against 1 to 8 s in five of the six earlier runs.
That count covers the whole command, with its preparation and its check, so it does not say how much fell in the 45 timed seconds.

## Every run

Each run offered 674,602 payments, and none had a violation. Times are in ms, at the p99, unless stated. The window is the worst ack p99 of any 5 s.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Acknowledged | All | All | 623,157 | All | All | All |
| Window | 1,068 | 292 | No bound | 153 | 878 | 665 |
| The whole run's ack | 608 | 174 | No bound | 115 | 493 | 265 |
| Longest stall | 1,162 | 286 | 28,021 | 389 | 993 | 541 |
| Purchases' median | 578 | 172 | 47,370 | 157 | 597 | 157 |
| Purchases | 4,518 | 561 | 65,906 | 370 | 2,671 | 732 |
| Purchases in their worst second | 5,401 | 839 | 69,618 | 599 | 2,974 | 1,054 |
| That second | 39 | 42 | 5 | 35 | 36 | 39 |
| The slowest purchase | 6,223 | 1,057 | 72,208 | 728 | 3,619 | 1,451 |
| Verdicts | 1,359 | 403 | No bound | 273 | 1,086 | 581 |
| Settling | 17,640 | 828 | No bound | 569 | 15,019 | 1,036 |
| Nodes' µs a payment | 452 | 394 | 508 | 392 | 447 | 389 |
| The load's µs a payment | 1,014 | 825 | 1,558 | 834 | 1,031 | 823 |
| The load's lag | 114 | 4 | 9,408 | 4 | 106 | 5 |
| Calls declined as overloaded | 178,339 | 29,344 | 544,813 | 24,120 | 217,802 | 25,611 |
| Calls declined as not ready | 1,481 | 2,069 | 466,930 | 1,269 | 2,246 | 2,710 |
| Largest node, MiB | 1,265 | 1,049 | 1,165 | 1,100 | 1,495 | 1,040 |
| CPU withheld by the host, s | 43.3 | 29.5 | 727.6 | 141.8 | 39.0 | 71.7 |

Old 2 fell behind in its first second, before any fault. It refused 51,385 payments and left 60 in doubt. The host withheld 728 s from it, so it is no fair measure of the release.

Against the other two old runs, a payment costs the nodes 13% less and the load 19% less.
`c6c7342c` had windows of 178 to 403 ms, purchases of 385 to 1,368 ms and 374 to 409 µs a payment. Each range overlaps the new one. It did not run in turn with these, so a small gain or loss would not show.

## Where the new version is slow

| seconds | operators | each second's ack p99: New 1 | New 2 | New 3 |
| --- | --- | --- | --- | --- |
| 0 to 15 | Five, and four from second 10 | 48 to 99 | 48 to 110 | 47 to 121 |
| 16 to 33 | Three | 51 to 162 | 65 to 166 | 55 to 234 |
| 34 to 44 | Five again | 144 to 516 | 73 to 169 | 92 to 797 |

Purchases had a p99 over 500 ms in 10, 2 and 7 of the 45 seconds. Four of those 19 are seconds 15 and 16, at the freeze. The other 15 follow the return.
So the return still costs more than the loss. The load collects its garbage at second 35 or 36, which may explain those seconds, but hardly the worst ones, 39 and 42. This was not traced, and the host may have had a part.

## The goals

| issue | goal | the new runs | result |
| --- | --- | --- | --- |
| 60 | Every payment acknowledged, with no violation | All three | Met |
| 60 | Window within 100 ms | 292, 153, 665 | Missed in all |
| 60 | Purchases within 500 ms | 561, 370, 732 | Missed in two |
| 60 | Settling within 1,500 ms | 828, 569, 1,036 | Met |
| 60 | Nodes' CPU within 350 µs a payment | 394, 392, 389 | Missed in all, by 11 to 13% |
| 61 | `visits`: window, purchases, verdicts, the load's CPU and dials a visit | Not run | Unknown at this commit |
| 62 | No second's purchases over 500 ms, at 10,000 a second | Not run at that rate. At 15,000, the worst seconds are 839, 599 and 1,054 | Unknown |

There was no time left for `visits`. Its [last figures in turn with the release](after-the-loops.md#visits) are from before datagrams.
The other goals of the three issues need other workloads, and these runs say nothing of them.
