# Admission, the loop's turn and the links

This is the node's side of overload. [overload.md](overload.md) traces the collapses, and has the protocol's side.

Unless it says otherwise, each figure is one run on an otherwise idle 32-core AMD EPYC machine, with five nodes and the load on it.
That machine's speed drifts by a factor of two, so compare only within a table.

## The problem

- A reader that found the loop's inbox full waited, for up to 11 s. The node then served sends that their senders had given up,
  and the pings behind them went unanswered, so clients dialled again.
- Only sends were held back. Polls, claims and transitions were checked and queued however late the node was.
- A turn took all the input that there was, for up to 550 ms. Every sign of life was then too old, and writes were told "no majority".
- The loop encoded the peers' mail, and one goroutine verified all clients' signatures.

## The design

CockroachDB moves queues out of Go's scheduler and into one that it controls, serves that by priority and tenant, and gives
elastic work only what is left. We took those three ideas. We did not take its count of runnable goroutines, or its slots that are tuned at run time:
a node has one loop, so a small window in front of that loop is the slot.

| part | rule |
| --- | --- |
| Queue | All requests wait in `admit.Queue`, decoded and not checked. Classes share by weight; tokens, and then their connections, equally. |
| Window | Checkers take from it while under 10 ms of estimated work is on its way to the loop, and the protocol's flow window is open. |
| Refusal | After 0.2 to 1 s by class. The wait that it names books the returns at twice the rate being served. |
| Turn | Tasks, then 3 ms of peers' mail, then 2 ms of calls, or one batch if mail is left. |
| Links | Each encodes on its own goroutine. Notices go first. Heartbeats come back over the same connection, which carries nothing else that way. |
| Handshakes | One computed at a time for each four cores. A dialer that has hung up costs none. They are now [admitted by cost](visits.md). |

Fairness between tokens alone would do nothing for a gateway or a benchmark, whose thousands of connections share a token. Hence the third level.

## What each change gained

**The queue, the bounded turn, the checkers and encoding on the links** came as one change (`3caf292`), and were not measured apart.
Both builds have the protocol's flow window and the old client, which ignores the wait that it is given. Nodes have 2 cores. The machine was slow.

| | before (`61fa489`) | after (`42de2d7`) |
| --- | --- | --- |
| `peak.json`, 12 s: ack p50 and p99, ms | 997 and 5,419 | 19 and 104 |
| the same: node CPU a note, µs | 239 | 192 |
| `overload.json`, 22 s: acknowledged | 70% | all |
| the same: "no majority" | 36,981 | 0 |
| the same: p99 in the last second | many never acknowledged | 5.3 s |

The old client was refused 5.7 million times in that run, and reading and answering took two thirds of a core on the node that was profiled. In a later run, with the client
that waits as told, there were 150,000 refusals, and the p99 was under 100 ms from 11 s on. **So a refusal is not far cheaper than a save.** Both cost a read
and a write on a socket. Refusals are cheap only because they are rare.

**Polls and claims give way.** `pay-run.json`, 15 s, unpinned:

| they are held back from a backlog of | direct notes' p99, ms | mean commit at one node, worst 3 s, ms | refusals | payments' p99, ms |
| --- | --- | --- | --- | --- |
| never | 232 | 153 | 81,000 | 3,352 |
| 20 ms | 190 | 116 | 115,000 | 3,848 |
| 8 ms (chosen) | 130 | 87 | 184,000 | 3,465 |

A slow disk alone keeps the backlog over 8 ms, so the rule applies only while the loop is busy over half the time.

**Wrong guess:** that polls were what made the payments late. Their p99 did not move. The nodes committed within about 100 ms,
so the seconds were spent before the busiest desk submitted.

**Refusing a connection's whole queue at once, and rounds up to 10 ms apart under a backlog.** `overload.json`, 22 s:

| | worst window's p99, ms | under 100 ms from | node CPU a note, µs | refusals |
| --- | --- | --- | --- | --- |
| both | 4,798 | 11 s | 112 | 152,000 |
| neither | 4,812 | 12 s | 112 | 131,000 |

That is no gain. The first stays, because the transitions behind a refused one could only fail after a signature check.

**Wider rounds were taken out again** (they are in `6365a62`). On `pay-run.json`, 15 s, they saved no CPU and added to the wait. The runs took turns,
and the host was disturbed during the first two. They are of a later commit than the table above.

| rounds | direct notes' p99, ms | payments' p99, ms | mean ack at one node, 3 s windows of the payday, ms | node CPU a note, µs |
| --- | --- | --- | --- | --- |
| up to 10 ms apart | 1,153; 272 | 3,059; 1,235 | 96 to 116; 35 to 50 | 363; 336 |
| 2.5 ms apart (chosen) | 450; 158 | 1,598; 647 | 25 to 35; 25 to 50 | 339; 346 |

A busy loop closes fewer rounds by itself: about 145 a second in these runs, against 400 at the peak.

**Not measured alone:** heartbeats, several pollers, the bounds on handshakes, and remembering verified tokens.

## Choices that were not built twice

- **Credits of the links' own.** The protocol already limits what is in flight by its peers' echoes, and sends only probes to one that is a second behind.
  The traces also showed that links held at most 17 MB and dropped little. So a link has only a cap on its memory.
- **A second connection for heartbeats** would double the sockets of a network of 1,000 nodes.
- **Last in, first out** would break a chain's order, and fair queueing already keeps light clients' waits short.
- **A plain X25519 handshake** would save about a quarter of a handshake's CPU, by the profile. It would also give up the post-quantum key exchange. Clients [later did](visits.md).

## What still limits a node

The loop is a third of a node's CPU at the peak, and nearly all of that is the protocol's rules. So more than about three cores add little.
`noterelay_turn_seconds` shows when that point is near, and the remedy is another node.
