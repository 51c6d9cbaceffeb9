# Hedging

The policy below was later made one function, with a patience for each operator: see [client-core.md](client-core.md).

## The problem

A client must leave a frozen operator within tens of milliseconds, because nothing else will notice for it. But every extra attempt is stored by all five operators, so resending during an overload deepens it. From one late note, the two cases look the same.

## What was tried

`TestHedging` in `client/` runs the real client against modelled operators on a virtual clock: 1,500 notes/s for 9 s, from 100 clients. A write takes 3 ms plus an exponential 2 ms.

| case | model |
| --- | --- |
| frozen | Two operators answer nothing for 3 s. |
| frozen, busy | The same, with the load on 5 clients, so that each has many notes out. |
| slow | One operator answers pings, and takes 300 ms over writes, for 3 s. |
| distant | Writes take 30 to 78 ms more, by operator. |
| overloaded | One shared queue at 75% of capacity runs at a third of its speed for 0.5 s. |

Commit `b017603` has all five policies: `NOTERELAY_RIVAL_HEDGING=fixed go test ./client -run 'TestHedging$' -v`. The figures are the range of three runs. "Extra" is attempts beyond the first.

| policy | frozen: worst | frozen, busy: worst | slow: p99 | distant: extra | overloaded: p99, extra |
| --- | --- | --- | --- | --- | --- |
| `timeout`: resend after 1 s | 1,014–1,021 ms | 1,016–1,018 ms | 300 ms | 0% | 252–285 ms, 0% |
| `fixed`: hedge after 25 ms | 57–58 ms | 33–46 ms | 13 ms | 97% | 6 s, 199–214%; 523–1,133 notes not saved |
| `adaptive`: hedge after the usual p99 | 55–59 ms | 35–38 ms | 13 ms | 0% | 689–749 ms, 8–9% |
| `budget`: the same, for at most 5% of requests | 57–60 ms | 431–967 ms | 13 ms | 0% | 394–438 ms, 3% |
| **chosen**: `budget`, and a ping tells frozen from slow | 52–54 ms | 32–49 ms | 13 ms | 0% | 399–423 ms, 3% |

A fixed delay turns half a second of slowness into an outage that does not end. A budget prevents that, but a busy client has more notes at a frozen operator than it has budget, and the rest wait until it earns more.

The guess was that a budget alone would also strand an ordinary wallet's notes. It does not: at 15 notes/s only one or two are out when the operator freezes. The ping matters for gateways and desks.

The chosen policy is not free. In the overload it has a p99 about 150 ms above no hedging at all. In one run of the slow case, a note took the full 300 ms.

## A wrong guess about pings

The ping was meant to tell overload from a freeze. On real nodes that were short of CPU, it did not: a busy node stops reading, pings included. A 12 s run at the peak rate, on a machine with a load average of 60 to 80 for 32 cores, ended with a median ack of 23 s and 2.2 ms of client CPU for each note. The machine was the likely cause, but the client had three ways to make it worse, and each was changed:

- An operator that seemed frozen and then answered taught the client nothing. That delay now counts as a sample.
- A note moved on to each further operator as quickly as it left the first. Each now gets four times as long.
- Every late request looked at its operators every few milliseconds. It now waits a quarter of its age.

The test's "starved" case adds stalls of 150 ms, pings included, to the overload. The changes took it from a p99 of 668–715 ms with 6–7% extra attempts, to 453–482 ms with 2%. The other cases did not move. The same real run then ended with a median ack of 10 s, but the machine's load differed, so that proves little.

## A takeover at a slow disk

Reads were at first never hedged for slowness. Then two operators had disks at 30 operations a second while the other three lost 3% of their packets, and a desk committed nothing for 10.5 s. A trace of each call showed why:

- A takeover made 13 calls one after another: a claim that learns the counter, the claim, 10 pages of idempotency keys and one page of balances. Each page has its own barrier.
- At a slow disk a page took 376 ms and a claim 524 ms, at the median. At a lossy operator they took 8 and 9 ms.
- A slow disk delays pings too, so alone it drives clients away. But a lost packet makes a good operator look frozen, and sends them back. There they learned a patience of 300 to 670 ms, by which the slow operator was neither silent nor overdue.

So slowness has to be judged against another operator, and a read of history is the cheap way to ask one, since nobody stores it. The `TestATakeover` tests model a chain of 2,100 transitions:

| | two slow: first takeover, next | all slow: time, reads |
| --- | --- | --- |
| before | 5.2 s, 5.2 s | 5.2 s, 12 |
| shorter spans, so 3 pages in a row and not 10 | 2.6 s, 2.6 s | 2.6 s, 14 |
| races | 0.86 s, 0.10 s | 5.2 s, 20 |
| **chosen**: both | 0.87 s, 0.05 s | 2.6 s, 18 |

The real nodes were those of `promisecheck/hosts`, with five contested desks, chains of about 2,000 to 3,000 transitions, and both faults for 50 s. Each row is one run of 60 takeovers on a busy machine, from opening the writer to its first signature.

| | median | p90 | worst | over 2 s | median with no fault |
| --- | --- | --- | --- | --- | --- |
| before | 0.94 s | 3.58 s | 5.18 s | 20 | 0.16 s |
| `d9ca230`: a winner must be 3 times as fast | 0.23 s | 0.67 s | 2.70 s | 1 | 0.26 s |
| **chosen**: twice as fast, and any winner may race again | 0.24 s | 0.60 s | 0.93 s | 0 | 0.20 s |

In the 2.70 s takeover, a good operator answered only 2.1 times as fast, and was then barred from racing for 3 s. Claims are not raced, because two operators would take the term from each other. One that lands on a slow disk still takes up to 1.4 s.

## The choice

- **Patience** is 1.5 × the mean write time + 4 × its deviation, from 25 ms to 2 s, and 120 ms before the first write. The margin on the mean keeps a standing queue, which has little deviation, from setting off hedges.
- At half its patience, a late request has the operator pinged. The protocol loop answers without its peers.
- **No answer** within two thirds of the patience means frozen. All that waits there moves, with no budget, but only to an operator that has just answered. If all are silent, nothing is resent.
- **An answer** means slow. Hedges then come from the budget: 0.05 for each request saved, and at most 4 in hand. After 1 s, or 6 × patience if that is longer, a request is resent regardless, with the wait doubling.
- A note also leaves an operator that has saved nothing for a second, after a quarter of its timeout. Six times the patience that a slow disk had taught was longer than the whole timeout, and in one run of the independent check 249 sends timed out although there was a majority. In `TestAPatientClientLeavesStalledOperatorsInTime`, seven of eight runs left 300 to 3,700 notes unsaved before this rule, and none of 360 runs left any with it; the slowest note took 4.3 s. It is not the whole cure: with it, 26 sends timed out in one of three runs of the check. The patience is still one figure for all operators, so it also slows the search for the next. An overloaded operator still saves, so the rule leaves it alone. A lower cap on the patience was not built, since a client on a slow uplink needs it.
- An operator that loses to a hedge, declines, or has just come back is a last resort for 1 to 3 s.
- A client that keeps working holds a spare connection. Otherwise a fifth of all clients would start TLS handshakes in the moment that an operator is lost.
- A read of history that is 100 ms old is **raced** at another operator. A client starts one race in 100 ms at most, and leaves a loser alone for 3 s, so an overload gets about four extra reads in 3 s from it. A winner that was twice as fast gets the late reads, and for 30 s the new reads, new writers' claims, and the transitions after a takeover.
- Transitions, claims and other reads are never hedged for mere slowness. Moving a chain costs a change of term, and moving a fetch restarts its cursor. They move on silence, a decline, or the 1 s limit.

The model has no CPU, handshake or disk costs, and its operators always answer pings unless frozen. `bench` on `peak-two-lost.json` is the test on real nodes.
