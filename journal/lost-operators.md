# Operators that are far apart, are lost, and return

## The problem

At `c89f872`, `far-apart` had a worst window of 2.2 to 9.7 s against a goal of 400 ms, and `peak-two-lost` one of 106 to 224 ms against 50.
Operators also said "no majority" while a majority was up.

We ran both on a throwaway build that logged, four times a second, each loop's time by kind of message, the window, the backlog, terms, pages and refusals.
Most runs were on a shared machine whose fsyncs at times took 300 ms. So read the counts, and not the speeds.

## "No majority"

The answer was given whenever too few peers had a recent sign of life. Four things could take that away while the peers were up.

| cause | evidence | before | after |
| --- | --- | --- | --- |
| A connection that ended voided its peer's signs, and its heartbeats, until the redial. | `bench draw` seed 9 at a quarter of its rate. The refusals that we read came while three of the slow operator's four links were being dialled again. | 77 refusals | 0, in two runs |
| The node's own probes waited for its own fsync. | Seed 122. A disk at 3 MiB/s took over 0.6 s for a round. | 5 refusals | 0 |
| The node had been frozen, and its questions were old. | Simulator | `NoMajority` | `NotReady` |
| A replica lost its shard before the peers had had time to answer. | Simulator | `NoMajority` | `NotReady` |

Now a peer counts as gone only if it was asked, and gave no sign for 0.6 s in which this node itself was not stuck. Anything less is `NotReady`, which clients treat alike.

We guessed that TCP had given up on seed 9's links. From the code, it is the benchmark's lossy line: it closes a connection whose read deadline passes during
a retransmission, and a busy node reads with deadlines of a few milliseconds. That is harsher than a real line, and we left it so.

`churn.json` was not run again. Its shards move, so the last cause fits it. But with one operator down and two nodes dying each second, some of its refusals are true of their shard.

## The causes of the delays

| cause | evidence | guessed? |
| --- | --- | --- |
| **The window shut at each stall.** It remembered 45 ms, so a peer's stall of 60 ms shut it and shrank it. With two lost, every stall is the majority's. | It was full in over 100 rounds a second, while the loops were 50% busy. | No |
| **A node that returned was never level in a busy lane.** Appends leave ahead of the fsync and pages did not, so each page came after the next append had been dropped. And a lane grew by more than a page in a round trip. | 7 s after a freeze it still fetched 10,000 entries a second, which cost a peer 12% of its loop. | No |
| **It took desks' chains from their owners.** Its old tails looked stranded, and its sockets held transitions that had long gone elsewhere. | 17 terms in 3 s at the woken node, as many at the others, and payments of over 1 s. | Only the stale calls |
| **It set the others' window.** It echoes promptly, and can sign for little. | One node measured a backlog of 150 ms while its acks took 1.4 s. | No |
| **Heavy senders did not recover.** A refusal halved a client's window, which grew by an eighth in a round trip of 200 ms. Refused polls also made its notes wait for each other. | A direct p99 of seconds beside a median of 200 ms. | No |
| Outputs' stand-ins multiply work | At most 80 retries in a second. | Wrong |
| The emulation of distance, or the load process | In `far-apart` its send lag had a p99 of 6 to 14 ms, but for one run that collapsed. | Not the limit |

## Each change's gain

| change | measured by | before | after |
| --- | --- | --- | --- |
| The window has slack | `peak.json`'s traffic with two operators down. The setting alternated every 2 s within one run. Median of each quarter second's direct p99. | 383 ms at 40 ms | 145 ms at 120 ms; 175 with no window |
| | A second such run | 208 ms at 80 ms; 175 at 120 | 121 ms at 200 ms |
| The slack is withdrawn from a queue that stands | Simulator, slow links at five times capacity: the worst second's notes, and the slowest | 322, 1.7 s with a fixed 120 ms | 442, 0.62 s |
| A page of a node's own lane leaves ahead | Simulator: pages a second, 1.5 s after a gap of 50 ms | 16 | 0 |
| A lane comes in a series of pages | The same | 5 | 0 |
| A voting replica's window of pulls grows like a wiped one's | Simulator: round trips until 512 shards are level | 22 | at most 12 |
| A replica that hears from a live owner rescues no tail; a woken node declines its stale calls | `far-apart`: desks' terms that the woken node opened | 17 in 3 s | 0 |
| A client's window doubles once nobody is busy | Modelled operators: the slowest note, 3 s after the last refusal | 2.2 s | under 250 ms |
| Only refused notes make notes gather | The same, with polls refused and writes of 200 ms | 390 ms | under 250 ms |
| Pages get what live traffic leaves, and at least 8 MiB of work a second | `far-apart`'s traffic at 32,000 notes/s while two operators catch up. The settings alternated within one run. Median and mean of each quarter second's direct p99. | 299 and 436 ms | 245 and 284 ms |
| A node that lags does not set the window | The same run | 329 and 385 ms | 245 and 284 ms |

Holding pages back has a price. An operator that was wiped after 14 s at 24,000 notes/s, with the load going on at 10,000, voted after 18.2 s, against 14.5 s before. That is one run of each, with other changes between them.

`dafcff6`, which has all of these but the two in the client, ran in turn with its parent on a quiet 32-core machine. Its host was not steady, so the table gives
how long the cores waited for it. Every note was acknowledged, with no violation.

| workload | commit | cores waited, s | worst window, ms | longest stall, ms | settle p99, ms |
| --- | --- | --- | --- | --- | --- |
| `peak-two-lost`, pinned | parent | 120 | 603 | 327 | 1,047 |
| | `dafcff6` | 18 | 122 | 263 | 510 |
| `far-apart`, cut to 38 s | parent | 196; 78 | 538; 795 | 1,643; 1,042 | 2,128; 2,280 |
| | `dafcff6` | 306; 404 | 6,433; 1,016 | 1,270; 1,151 | 3,501; 3,301 |

These runs show no gain that the host's speed does not explain, and `far-apart` was worse. Its 6.4 s came with a median under 300 ms for direct notes,
which led us to the heavy senders. With the clients' changes, one run on the shared machine had a worst window of 618 ms. The three before it had 2.0 to 20 s.

## What failed

| option | result |
| --- | --- |
| A fixed slack of 120 ms | Slow links collapsed, as the table shows. |
| Judge a ping by the time of earlier pings, and not of writes | In the model with far operators, a p99 of 382 to 421 ms against 400 to 470. On real nodes with five freezes, no gain. Not kept. |
| Leave alone an operator whose welcome took over a second | It was in that same trial, and went with it. |

## What is left

- **Catch-up is bound by its sources' loops.** A run of a page cost 38 µs to read there, on the shared machine. An operator that missed 8 s of the peak was still not level
  18 s later, and on the quiet machine needed about 20 s. With the load held at 32,000 notes/s, two were not level after 25 s.
  Until then the other three are the majority, at the longer distance. Reading pages off the loop is untried.
- At `far-apart`'s peak the three loops are 80 to 90% busy. The wallets' collections fall behind, and keep them so after the rate has dropped.
- A killed node needs 3 to 6 s to start again at this rate.
- When all the disks turn slow at once, the window takes that for a queue until the base has risen, 2 to 4 s later.
