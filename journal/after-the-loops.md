# Three workloads after the loops

Since `c3bb6bc6`, a node may run [several loops](many-loops.md), polls give way [only from 85% busy](full-loops.md), catch-up [rests less](returns.md), and visits are sealed.
The second and third had not been timed on `peak-two-lost` or `pay-run`. This is the sum of all changes, and does not part them.

**`visits` now keeps up, `peak-two-lost` is no worse, and `pay-run` is worse.** All three miss their goal for the window.

Each workload ran whole, with real clients, on a 32-core machine that ran nothing else. Its host had other tenants. Old and new took turns, with no warm-up, and each built its own load.
Old is `c3bb6bc6`. No run had a violation, and these are all the runs. Times are in ms, at the p99, unless stated.

```sh
./nr bench workloads/peak-two-lost.json --server-cpus 0-9 --client-cpus 10-31
./nr bench workloads/pay-run.json
./nr bench workloads/visits.json --server-cpus 0-14 --client-cpus 15-31
```

## `peak-two-lost`

New is `9c5d198b`. Every note was acknowledged. The goals are a window of 50 ms and a stall of 150.

| run | window | the whole run's ack | stall | settling | calls declined for load | nodes' µs a note | CPU withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Old 1 | 343 | 198 | 556 | 1,055 | 4,138 | 165 | 23.0 |
| New 1 | 210 | 177 | 387 | 1,436 | 135 | 157 | 40.8 |
| Old 2 | 165 | 127 | 251 | 887 | 1,950 | 156 | 36.5 |
| New 2 | 94 | 65 | 217 | 438 | 103 | 143 | 0.4 |
| Old 3 | 121 | 84 | 163 | 514 | 1,484 | 145 | 0.4 |
| New 3 | 90 | 70 | 162 | 502 | 0 | 144 | 0.4 |

Both goals are missed in every run. The new window is the better one in each pair, but the host starved two old runs and one new one, and the ranges overlap.
The three quiet runs give 90 and 94 against 121, at the same CPU. That shows no harm, and is too little to claim a gain.

## `pay-run`

New is `9c5d198b`, which does not yet pace orders (`389535e1`). Each run followed the one above, on the same machine. The goal is a window of 250 ms.
**Both versions collapsed.** Every run left so many of its 615,597 notes without a receipt that the window has no bound.

| run | not acknowledged | median ack | stall | calls declined for load | polls done, of 625,000 | polls told "busy" | cores of nodes; load | the load's lag | largest node, MiB | CPU withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Old 1 | 49,351 | 2,494 | 2,850 | 409,113 | 420,444 | 564,447 | 14.5; 12.1 | 51 | 1,228 | 91.3 |
| New 1 | 162,080 | 16,605 | 5,216 | 375,092 | All | 413,269 | 15.3; 11.6 | 780 | 2,011 | 99.2 |
| Old 2 | 54,820 | 1,932 | 2,399 | 415,447 | 395,286 | 570,197 | 14.1; 12.3 | 20 | 1,264 | 4.3 |
| New 2 | 64,540 | 4,235 | 2,024 | 234,957 | All | 463,460 | 15.8; 13.3 | 346 | 1,970 | 0.5 |
| Old 3 | 50,151 | 1,508 | 1,971 | 418,374 | 403,581 | 562,869 | 14.6; 12.5 | 19 | 1,226 | 4.0 |
| New 3 | 82,137 | 6,554 | 3,604 | 277,772 | All | 450,300 | 15.9; 13.1 | 618 | 1,896 | 1.3 |

The new version leaves 10 to 26% of the notes unacknowledged, against 8 to 9%, and its median ack is over twice as long in each pair.
Its readers fare better. It finishes every poll, where the old one finished two thirds, and its collections took 33 to 38 s against 57 to 61.

No run isolated the cause. The counters and the code suggest two:

- **Polls give way too late when nodes share their cores.** They give way once a loop, or the node's cores, are 85% busy. Unpinned, each of the five nodes takes all 32 cores for its own, and the busiest used 3.2 on average.
  So the test of the cores cannot fire, although nodes and load together kept up to 29 of the 32 busy. Only the test of the loop is left.
- **Each new node ran two loops, and each old one ran one.** That explains the memory. It also divides the work, so each loop reaches 85% later.

`--loops 1`, and a build with the old threshold, would part these. Pinning the nodes would show whether nodes with cores of their own suffer at all.

The old version's collapse is not explained either. The published window, from about the fifth release, is [1,360 ms](peak.md).
`peak-two-lost` was slower here than published too, so this host may be slower. But no earlier release ran on it, so a loss since then is not ruled out.

## `visits`

New is `764a0b9d`, on a second machine, with 3 cores an operator. Every payment was acknowledged.
The old load's wallets share one token, which favours it: the new nodes check a token for each wallet.

| run | window | purchases | verdicts | settling | stall | nodes' µs a payment | the load's µs a payment | visits | dials a visit | CPU withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Goal | 150 | 500 | 500 | | | | 1,700 | | 1.25 | |
| Old 1 | 5,005 | 6,075 | 5,296 | 16,653 | 2,088 | 1,155 | 2,215 | 464,638 | 1.34 | 62.6 |
| New 1 | 161 | 374 | 270 | 650 | 220 | 917 | 1,679 | 346,090 | 1.24 | 3.0 |
| Old 2 | 3,999 | 4,903 | 4,424 | 13,431 | 1,943 | 1,166 | 2,229 | 469,678 | 1.34 | 5.1 |
| New 2 | 175 | 423 | 287 | 666 | 213 | 903 | 1,645 | 346,057 | 1.24 | 2.4 |
| Old 3 | 4,652 | 5,629 | 5,135 | 16,175 | 2,008 | 1,158 | 2,237 | 465,069 | 1.34 | 18.4 |
| New 3 | 163 | 407 | 277 | 668 | 208 | 914 | 1,668 | 346,211 | 1.24 | 1.2 |

The window misses its goal by 11 to 25 ms. The other four goals are met in every run.

The ratio of the times flatters the nodes. The old load used 16 of its 17 cores and fell behind from the first second, so its times are mostly a queue. The new load used 12.3 to 12.6.
CPU is the fairer measure: a payment costs the nodes 21% less and the load 25% less. The new load also makes a quarter fewer visits for the same payments, and these runs do not say why.

The new version's worst seconds come after the faults end:

| seconds | operators | each second's ack p99, over the three runs |
| --- | --- | --- |
| 0 to 14 | Five, and four from second 10 | 45 to 74 |
| 16 to 33 | Three | 96 to 148 |
| 34 | Both return, and the load collects its garbage | 197 to 219 |
| 35 to 38 | Five | 77 to 159 |
| 39 to 44 | Five | 124 to 204 |

So the window is missed in the last six seconds, probably while the two that returned catch up. That was not traced.

## Not measured

These runs do not give what visits add to a node, which needs the same workload on open connections.

## `wallets-two-lost`

This ran later, at c6c7342c: whole, with the real load, `--server-cpus 0-9 --client-cpus 10-31`, and three runs of each commit in turn. All 674,602 payments were acknowledged in each, with no violation. Times are p99s in ms.

| | c3bb6bc6 | c6c7342c | goal |
| --- | --- | --- | --- |
| Window | 720, 733, 672 | 204, 178, 403 | 100, missed |
| Purchases | 1,695, 2,179, 2,933 | 494, 385, 1,368 | 500, missed once |
| Verdicts | 845, 1,001, 876 | 302, 239, 493 | 500 |
| Settling | 11,007, 9,658, 18,095 | 659, 497, 1,447 | 1,500 |
| Nodes' µs a payment | 440, 439, 449 | 382, 374, 409 | 350, missed |
| The load's µs a payment | 1,006, 1,012, 1,055 | 813, 819, 878 | |
| Calls declined as overloaded | 153,062, 173,735, 193,295 | 15,227, 22,134, 34,507 | |
| Stolen CPU, s | 4.4, 1.4, 64.9 | 1.6, 2.3, 7.9 | |

## Trades

Two whole runs of each at 839c053e or its parent, with the same cores and 10,000 real takes a second. All 450,000 takes were filled in each, with no violation. There was no time for a third.

| | `trades-two-lost` | `trades-hot-offer` |
| --- | --- | --- |
| `trade_ms`, p50 | 62, 63 | 57, 68 |
| `trade_ms`, p99 | 127, 141 | 116, 169 |
| Nodes' µs a take | 488, 475 | 452, 514 |
| Stolen CPU, s | 5.4, 3.0 | 2.0, 49.8 |
