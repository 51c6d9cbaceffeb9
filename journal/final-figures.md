# The last figures before the seventh release

These are all the runs, the worse ones too. They ran on virtual machines of 32 AMD EPYC cores, 128 GiB and one disk, which ran nothing else. Their hosts had other tenants.
Two commits took turns, with no warm-up, and each built its own load. Old is the sixth release, `c3bb6bc6`. Each build is `go build -o nr ./cmd/noterelay`.

Runs are whole, checked and with real clients, and every note was acknowledged, unless stated. **No checked run had a violation.**
Times are in ms, at the p99. The window is the worst ack p99 of any 5 s. "Withheld" is the steal time of `/proc/stat` in seconds, over the whole command.

## Leaving a slow peer out sooner

[The patch](stale-queues.patch) had [raised](stale-queues.md) cut runs of `ailing-needed` from 1,153 notes a second to about 3,000. Here `8f2b6c68` ran in turn with the same commit and the patch.
**That gain did not repeat, and fewer purchases were credited, so it stays a patch.** The feared harm at the peak did not show.

```sh
./nr bench workloads/ailing-needed.json
./nr bench workloads/peak-two-lost.json --server-cpus 0-9 --client-cpus 10-31
./nr bench workloads/ailing-purchases.json
```

Rates are from 11 to 22 s, while operator 0 is cut off. The host starved both versions in the second round.

| | without, 1 | with, 1 | without, 2 | with, 2 | without, 3 | with, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| `ailing-needed`: saved a second (goal 2,400) | 2,621 | 2,050 | 2,663 | 1,147 | 1,528 | 3,027 |
| Seconds with none | 1 | 0 | 1 | 4 | 1 | 0 |
| Refused; in doubt, of 819,000 | 0 | 0 | 0 | 117,571; 14,234 | 0 | 0 |
| Stall | 11,744 | 11,373 | 11,273 | 18,416 | 11,889 | 11,967 |
| Withheld | 6 | 3 | 0 | 786 | 3 | 4 |
| `peak-two-lost`: window | 125 | 94 | 11,837 | 2,237 | 187 | 166 |
| Stall | 144 | 171 | 8,853 | 2,277 | 211 | 189 |
| Withheld | 1 | 1 | 315 | 177 | 1 | 0 |
| `ailing-purchases`: credited a second (goal 500) | 204 | 151 | No result | 118 | 260 | 139 |
| In doubt, of 278,831 | 42,168 | 45,284 | | 45,855 | 43,506 | 43,860 |
| Withheld | 3 | 2 | 1,195 | 231 | 3 | 34 |

A limit of 170 s ended the first two runs of `ailing-purchases` without the patch, after their clocks, so count both as unchecked. The other four took 116 to 131 s. Why the first took longer on a quiet host is not known.

## `peak-two-lost`

New is `446b6335`, with the command above. The goals are a window of 50 and a stall of 150.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Window | 174 | 97 | 85 | 183 | 78 | 110 |
| Stall | 215 | 134 | 167 | 254 | 131 | 149 |
| Settling | 698 | 452 | 497 | 807 | 442 | 535 |
| Nodes' µs a note | 154 | 145 | 143 | 147 | 143 | 145 |
| Withheld | 0 | 0 | 0 | 26 | 0 | 0 |

The window is missed in every run, and **is no better than the release's.** The old one won two pairs of three.

## `versus`, and NATS

New is `446b6335`. [NATS 2.15.1](../peers/README.md) ran with fsync after each new run, on the same cores. It verified every message. No run had over 2 s withheld.

```sh
./nr bench workloads/versus.json --server-cpus 0-9 --client-cpus 10-31    # 4 cores a node: 0-19 and 20-31
taskset -c 10-31 peers-driver -cores 0-9 -consumers memory -retry 20s -window 65536 -publish fast
taskset -c 10-31 peers-driver -cores 0-9 -consumers memory -retry 20s -window 32768 -publish atomic
```

| thousands settled a second | 2 cores a node | 4 cores a node |
| --- | --- | --- |
| Old | 277, 312, 288 | 311, 299, 286 |
| New | 310, 319, 320 | 319, 412, 307 |
| NATS, fast | 102, 115, 110 | 112, 113, 120 |
| NATS, atomic | 102, 121, 114 | 119, 120, 120 |
| New over the faster NATS (goal 4) | 3.0, 2.6, 2.8 | 2.7, 3.4, 2.6 |
| New: nodes' µs a note | 23, 22, 21 | 32, 27, 31 |
| NATS: the same | 67 to 78 | 126 to 139 |

The new version is the faster in all six pairs, and misses the goal in all. Larger nodes hardly help, and use 11 or 12 of their 20 cores. All five share one disk, which may be what binds. That was not measured.

## `day-share-shops`, cut

This is one run of `446b6335`, and none of the release. A command could take only 15 minutes, and this one took 13 with its preparation and check.
**It has 200,000 wallets of the 400,000, and its quiet middle lasts 180 s of the 360.** Both peaks, the rates and the operators' faults are whole. The desks return 60 s before the last peak, as in the workload.

```sh
jq '.wallets = 200000 | .shoppers = 200000 | .duration_s = 420 | .rate[2].at_s = 300 | .events |= map(
  if .do == "desk_offline" then .for_s = 240 elif .at_s > 500 then .at_s -= 180 else . end)' workloads/day-share-shops.json > cut.json
./nr bench cut.json --server-cpus 0-14 --client-cpus 15-31
```

All 2,135,587 payments were acknowledged. The checker judged 10.3 million notes and 19,378 repeats, and left nothing undecided. The host withheld 8 s.

| | goal | result |
| --- | --- | --- |
| Window | 150 | 503, missed |
| Purchases; in their worst 5 s | 500 | 537, missed; 833 |
| Verdicts | 500 | 400 |
| Settling | 1,500 | 795 |
| µs a payment: nodes; load | | 1,299; 1,837 |
| The largest node's memory; store; archive, MiB | | 1,245; 3,328; 1,223 |

| the worst p99 of any 4 s | acks | purchases |
| --- | --- | --- |
| 0 to 80 s: the first peak, with two operators lost from 46 s | 145 | 430 |
| 80 to 128 s: they return at 90 s | 296 | 748 |
| 128 to 240 s: quiet | 73 | 228 |
| 240 to 256 s: 20 desks return | 340 | 709 |
| 256 to 384 s: the last peak begins at 300 s, with two lost from 346 s | 162 | 530 |
| 384 to 420 s: they return at 390 s | 361 | 726 |

So the returns cost more than the losses. The operators voted again after 24 and 34 s, and after 29 and 34 s in the last peak. That peak's worst acks are 22% slower than the first's, and its purchases no slower.

## `visits`

New is `c9dba315`, with 3 cores a node. It made 1.31 dials a visit, which misses the goal of 1.25.

```sh
./nr bench workloads/visits.json --server-cpus 0-14 --client-cpus 15-31
```

| | goal | new | old |
| --- | --- | --- | --- |
| Window | 150, missed | 201, 219, 196 | 16,460, 6,394, 5,181 |
| Purchases | 500 | 360, 381, 355 | 17,605, 7,455, 6,361 |
| Verdicts | 500 | 290, 307, 291 | |
| Nodes' µs a payment | | 895, 909, 886 | 1,166 to 1,176 |
| The load's µs a payment | 1,700 | 1,655, 1,665, 1,649 | 2,246 to 2,374 |
| Withheld | | 36, 31, 9 | 333, 28, 9 |

## A backlog, and a surge

New is `7b8ebc25`. There was time for only one run of the release, between the first two new ones. It ran the new commit's files of `shop-returns` and `visits-surge`.

```sh
./nr bench workloads/shop-returns.json --server-cpus 0-9 --client-cpus 10-31
./nr bench workloads/hot-desk.json --server-cpus 0-9 --client-cpus 10-31
./nr bench workloads/visits-surge.json --server-cpus 0-4 --client-cpus 5-31
```

| | goal | New 1 | Old | New 2 | New 3 |
| --- | --- | --- | --- | --- | --- |
| `shop-returns`: purchases | 500 | 353 | 31,430 | 210 | 196 |
| Drained a second | 100,000 | 111,373 | 90,011 | 146,783 | 149,663 |
| Window | | 162 | 95 | 84 | 78 |
| Withheld | | 1,223 | 24 | 17 | 12 |
| `hot-desk`: window | 50, missed | 184 | 163 | 220 | 220 |
| Drained a second | | 110,066 | 71,164 | 114,282 | 113,111 |
| Withheld | | 5 | 4 | 11 | 2 |
| `visits-surge`: purchases in the worst second from 35 s on | 1,000 | 406 | 1,135 | 344 | 338 |
| Credited a second in the surge, of 3,536 due | | 3,329 | 985 | 3,287 | 3,313 |
| The whole run's purchases | | 1,528 | 11,081 | 1,719 | 1,347 |
| In doubt, of 171,904 | | 336 | 0 | 526 | 242 |
| Withheld | | 0 | 1 | 1 | 0 |

**`shop-returns` meets both goals in every run.**

**`hot-desk` misses, and its window is worse than the release's,** while it drains over half as fast again. The window counts every desk's payments, the draining one's too. That desk [shares the load's process](busiest-shop.md#a-drains-neighbours).

**`visits-surge` is quick again within 2 s of the surge's end.** Its other goal is nine tenths of the highest steady rate. That rate was not measured, so the goal is not judged.
The new version leaves 0.1 to 0.3% of the payments without a receipt, where the release acknowledged all. The result counts them as in doubt, and none as refused. They were not traced.

## `wallets-two-lost`

New is `7d27cf61`. **One of its three runs was overloaded, and one gave no result.** A limit of 220 s ended that one while it emptied the mailboxes, so it is unchecked. The others took 176 to 200 s.

```sh
./nr bench workloads/wallets-two-lost.json --server-cpus 0-9 --client-cpus 10-31
```

| | goal | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Acknowledged, of 674,602 | All | All | No result | All | 564,023 | All | All |
| Window | 100 | 956 | | 1,097 | No bound | 1,219 | 421 |
| Stall | | 1,344 | | 1,140 | 4,546 | 1,387 | 424 |
| Purchases' median | | 517 | | 712 | 5,174 | 888 | 274 |
| Purchases | 500 | 1,968 | | 6,335 | No bound | 5,113 | 711 |
| Verdicts | 500 | 1,019 | | 1,704 | No bound | 1,734 | 513 |
| Settling | 1,500 | 13,756 | | 21,430 | No bound | 24,489 | 1,373 |
| Nodes' µs a payment | 350 | 451 | | 445 | 485 | 448 | 402 |
| Calls declined | | 196,152 | | 214,352 | 517,608 | 224,947 | 46,264 |
| Withheld | | 22 | 55 | 41 | 115 | 49 | 30 |

New 2 left 110,459 payments in doubt, and refused 120. The host withheld more from it than from any other of these runs, and its nodes and load were less busy than in New 3, with 5 and 11 cores against 6 and 13.
But [`1796f861`](after-datagrams.md) acknowledged everything with 142 s withheld, so **a loss since then is not ruled out.** It was not traced. Timing those two commits in turn would tell.

After New 3, one run of `visits` at the same commit had a window of 196, purchases of 326 and verdicts of 266. A payment cost the nodes 838 µs and the load 1,593, with 1.30 dials a visit and 5 s withheld.
