# Trades in the commands, the API and the benchmark

[trades.md](trades.md) has the rules. This entry is about what was built on them, and what that measured.

## Where it differs from the design

| The design | Built | Why |
|---|---|---|
| `--give 80000 EUR` | `--give EUR=80000` | A flag has one value, and two loose words could be swapped unnoticed. `pay --expect` has this form already. |
| One kind of row, `traded` | `traded_out` and `traded_in` | A row's amount has no sign, so a program could not add up the closing balance from one kind. |
| `/v1/offers` | POST, PATCH, DELETE and GET on it | The secret that only reads then needs no new rule. |

`offer` and `take` share `pay`'s guard for a run with no `--id`. A take is the same if its offer and amount are, whatever the link's price,
since a user who fetches the link again after a doubt gets another link. Unlike `pay`, a desk's trade does not reserve its id against `send`, and neither does the API's payment.

In the API, an empty `taker`, a `least` of 0 and a `life_ms` of 0 are refused. The library reads each as "none", which would open an offer to everybody or keep an old expiry.

**A wrong guess:** that every note of a trade has a `Trade`. A wallet's advice of a release or a refusal has none, so `receive` first printed a release as a payment from the teller.
It now goes by the movement's kind. A wallet's refused take still reads as a refused payment to the maker, if a payment could have its reason.

## The checker

A take is recorded as a purchase whose order is its `Ref`. So the rules of payments judge the leg that it pays, with no new code. Two rules are new:

- `one-leg` compares the teller's verdict, the wallet's balance in that verdict, and the maker's fill.
- `wrong-price`. "Some price that the maker has quoted" is too weak: after 45 random prices, most amounts in the band match one.
  So it follows each teller through the maker's quotes, and lets it be late or skip, but never go back. It cannot tell how late a teller may be.

## Time

10,000 takes a second for 45 s, 20 of 60 desks offline, one operator killed and one paused. Real wallets over open connections, 2 cores a node, and 14 for the load.
The workloads were cut from 100,000 shoppers to 20,000. Each line is one run, on a shared machine.

| Workload | Data on | `trade_ms` p50 | p99 | Worst 5 s, p99 | Busiest node | 8 tellers |
|---|---|---|---|---|---|---|
| `trades-two-lost` | tmpfs | 60 | 128 | 195 | 1.17 cores | 1.26 cores |
| `trades-hot-offer` | tmpfs | 54 | 109 | 156 | 1.13 | 1.13 |
| `trades-two-lost`, after a merge of main | a shared disk | 4,428 | 14,273 | unanswered | 1.26 | 0.75 |
| The same | tmpfs | 449 | 8,652 | 10,380 | 1.10 | 0.89 |
| The earlier program, with 64 offers for each desk | tmpfs | unanswered | unanswered | unanswered | 1.05 | 0.46 |

**The last three miss the goal, and the cause is not proved.** They ran a quarter of an hour later, and around the last two the machine's load average was 280 to 300. Operators turned many polls away as busy, and no node used its two cores.
That the earlier program failed too points at the machine, but it also had more offers. Time it again on a quiet machine before believing any of these figures.

No run had a violation, and in the first three all 450,000 takes were seen to be filled. The hot offer does no worse, since it is split over the tellers by the takers' homes, as all the others are.
A wallet has its link beforehand, so a look at the prices is not timed. It is two more notes.

## What repricing stores

The benchmark ran 60 desks and 8 tellers with almost no takes and `hot_window_s` 5, and the slope of one operator's archive was read. For 64 offers, a copy of it had each desk make 63 more and reprice them all.

| Offers of each desk | Slope | Over | For each repricing | In a day |
|---|---|---|---|---|
| 1 | 135 KB/s | 75 s | 2.3 KB | 12 GB |
| 64 | 482 KB/s | 40 s | 8.0 KB | 42 GB |

The estimate was 40 GB. With one offer, the tellers made 0.76 transitions for each list. Busy ones share their transitions, which costs less. The data folder's last hour or two come on top, and were not measured.
Two earlier runs with 64 offers showed stalls of 6 and 7 s. They shared their cores with other work. With cores of its own the run had a `trade_ms` p99 of 26 ms.
