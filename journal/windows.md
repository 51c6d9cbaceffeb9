# Windows, waits and sockets

This is the flow between clients and nodes. [The manual](../docs/internals/flow.md) has the rules, and [admission.md](admission.md) and
[client-core.md](client-core.md) what came before.

Real runs had five nodes of 2 cores and the load on 12, on a 32-core machine with other work on it. Each is one run, cut to 13 to 24 s.
The machine stalled often, so only large differences count. Simulated runs are the scenes of `sim/swarm`.

## The problem

A client learned everything by being hurt. It found a node's capacity by being refused, took a late timer for a shortage of its own CPU,
and guessed whether a timeout was a queue or an outage. It left a slow operator only when that fell silent, and came back a few seconds later.

## What was deleted

| gone | in its place |
| --- | --- |
| The window that was halved, shared between operators and widened | The node's grant |
| Booked returns (`admit/returns.go`) | A refusal names the time that the queue will take. |
| Two detectors of the client's own lag, and the guesses in `trouble.go` | A ping is timed from its write, and is not overdue while an answer lies unread. |
| The writer's depth, halved and deepened | Bytes in flight follow what has committed. |
| Three spacings of transitions, their exception for 100 payments, and the writer's estimate of the queue | One formula, from the node's waits |
| TypeScript's own retry policy | Go's, held to one table of cases |

Waits are the connection's own for admission, and the node's averages for its disk and peers. No request carries a record through the loop:
a client needs the answer while its request still waits, and a ping can bring only what the node knows then.

## What each rule gains

| rule | test | without | with |
| --- | --- | --- | --- |
| At most three sockets, or a share of the process's | `crowded-sockets.json`, 20,000 files | It ran out of files before the run began. | All acknowledged; worst window 158 ms |
| Granted windows | `overload.json`: refusals | 55,869 | 22,379 |
| | the same: worst window | 4.5 s | 4.3 s |
| Preferring the operator with the least delay, with the windows | `two-ailing.json`: p99, worst window, stall | 3.7, 5.0 and 7.2 s | 0.22, 2.2 and 8.1 s |
| A third socket may be dialled while operators are busy | the same | 0.22, 2.2 and 8.1 s | 0.28, 0.40 and 0.70 s |
| Known waits | A million notes at once, in the independent check | It failed once in three runs. | 827,958 busy and none unreachable, in one run |
| Bytes in flight follow the commits | Scene `disk-bound`: fewest saved in one of seconds 2 to 11, 3 seeds | 181 to 203 | 317 to 356 |
| | Seeds 1000 and 2120, with slow lines: bytes written for each saved | 13 and 11, and no recovery | 3.9 and 3.2 |
| A least patience of 30 ms, and not 50 | Three freezes of one operator at 30,000 notes/s: p99 of those seconds | 60 to 63 ms | 39 to 43 ms |
| | `peak-two-lost.json`: worst window, and stall | 122 and 273 ms | 104 and 230 ms |

Windows save refusals, and no time: the old client already gathered its notes. What ended the long waits was knowing which operator to use.
The spacing's formula was not timed apart from the windows. A least spacing of 9 or 10 ms, and not 4, made a fifth fewer transitions at the peak, and took 3 to 14%
less CPU in three pairs of runs. The machine's stalls hid any difference in the p99. We kept 4 ms, since a payment that waits 12 ms cannot be acknowledged in 15.

The shorter patience cost no CPU, and no more changes of term. At 15 ms the worst window was 152 ms, against 40, and at 24 ms one run of the peak was worse than at 50.
It was held back, because with it seed 70 met [a fault of the nodes](catch-up.md#planned-moves), which has been fixed since.

With everything, and that patience in the first, `two-ailing.json` had a worst window of 347 ms and a stall of 980 ms, and `pay-run.json` on 22 cores a worst window of 935 ms. Both miss their goals.

## The rivals that lost

- **A window for transitions, granted by the node** (`be91a08`). It cured `disk-bound` as well as the writer's own pace does, and the two together were
  no better than the pace alone, with 4 desks or 30. But it left seeds 1000 and 2120 stuck: there the writer calls a node that only forwards, whose own queue is empty.
  A first window of 128 KiB also left seed 1000 stuck, and 64 KiB nearly. The price of 32 KiB is that a payroll from an idle desk takes a few more round trips.
- **A window in proportion to target ÷ wait.** With clients 100 ms away it swung: 82% of the node was used, and a tenth of the notes were refused.
  The root of that ratio and a memory of 400 ms gave 99% and none. `TestWindowsKeepAQueueShortAndNeverEmpty` is that model.
- **Sharing the window among all connections that wait** (`31b4257`). Wallets with one note each then count, and by the formula a gateway beside them gets 31 notes when the queue is a mere 10 ms.
- **Dropping only connections after a race of dials.** The third sockets were dials that still waited for a handshake, and the process ran out of files as before.

## What was kept, because it gains by itself

| mechanism | test | without | with |
| --- | --- | --- | --- |
| Polls and claims give way | `pay-run.json` on 22 cores: worst window | 3.0 s | 1.4 s |
| A late ping teaches every operator's patience | `TestHedging`, starved: extra attempts | 4.5 to 5.1% | 2.4% |
| An operator that loses to a hedge is shunned | `TestHedging`, one slow: p99 | 300 ms | 13 ms |

We expected the window for reads to replace giving way. But thousands of connections have one poll each, and no window is under one.
On 2 cores a node, where the load process was the limit too, giving way gained nothing.

## What gained nothing

- A memory of 100 ms for the disk's and the peers' waits. In scene `two-ailing` the fault's first second had a p99 of 272 to 385 ms, against 262 to 614.
  The slowest notes belong to clients whose operator and spare both ail.
- Not comparing with an operator that has just declined. Scene `ailing-majority` saved as little as before.
- Treating a wallet's first collection as a claim, which gives way. `pay-run.json` had a worst window of 982 ms, against 935.
