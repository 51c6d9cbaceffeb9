# A thin load

## The problem

A payment costs real wallets, tellers and desks about 1,050 µs of CPU over open connections, and all five nodes about 550.
So one machine of 32 cores could not offer 40,000 payments a second and also run the nodes that should carry them.

## The options

| option | why not, or why |
| --- | --- |
| Opaque notes | They exist already, but have no tellers, orders, waits or advices. Those are most of what a payment costs a node. |
| A separate program on raw sockets | A prototype took about 50 µs a payment. But it obeyed no window, checked nothing, and could not leave a lost operator. It also had its own schedule and figures. Each of those would have been written twice. |
| Real clients with a cipher that does nothing | Not built. By the profiles, sealing and opening are a third of their cost, and the rest is books, folders and state. It would also put an unsafe switch into the library. |
| **Stand-ins on the library's pool, mailbox reader and writer machine** | Built. Grants, windows, spacing, hedging, redirects and proofs are the real code, so they follow the library as it changes. |

`bench` reaches its clients through one interface, `programs`, with a real and a thin side. The schedule, the faults, the drain, the figures and the checker are shared.
The stand-ins need the client's internal packages, so they are in `client/thin`, and reach a client's connections through `remote.ConnOf`.

A thin teller keeps no balances. With them the checker's rules of money could run, but those would judge only the stand-in.
Its rules of notes, chains and roots do run, and they are the ones that judge the nodes.

## How true it is

The sizes are the means of real runs with memos of 64 and 564 bytes. These are the calls in 10 s, at 3,000 payments a second with no faults:

| | real | thin |
| --- | --- | --- |
| Orders; waits | 17,915; 17,853 | 17,878; 17,873 |
| Wallets' fetches; members' | 12,228; 5,990 | 12,236; 5,956 |
| Transitions of desks; tellers; wallets | 11,249; 2,501; 1,778 | 10,919; 2,488; 1,760 |
| Reads of chains; searches | 2,375; 998 | 26; 0 |
| Polls' signs of use | 1,365 | 0 at first, and then the library's own call |

The reads of chains did not grow with the rate, so they are probably the standbys'. The searches grew with the unbacked purchases. Thin clients make neither.

`wallets-two-lost` with 25,000 wallets at 10,000 a second, 2 cores a node, on a quiet machine of 32 cores, in turn:

| | real | thin |
| --- | --- | --- |
| All nodes' CPU a payment, µs | 574, 547, 551 | 536, 565, 483 |
| A node's disk, MiB | 1,148, 1,219, 1,153 | 1,093, 1,116, 1,132 |
| Window, ms | 308, 505, 315 | 81, 93, 49 |
| Purchases' p99, ms | 792, 899, 614 | 289, 372, 242 |
| Collections told "busy" | 8,713, 4,658, 3,869 | 349, 511, 211 |

The medians of CPU are 3% apart, and the worst pair 12%. **The times are not alike.** The thin load's are three to six times better, and nodes decline it a tenth as often.
That is not traced. Real desks write to the nodes' disk, and the real load keeps 10 cores busy beside them, so its calls may come in bursts. A thin run's times are therefore no promise for real clients.

## What it costs

The first version failed at the peak. On 7 cores it took 204 µs a payment, offered 31,000 a second, and fell 20 s behind. Fifteen nodes of one loop each were declining calls too, so that is the cost in an overload. Every note was acknowledged in the end, with no violation.
These changed after that, and were not timed one by one:

- Real wallets stopped asking for a standing in each collection, and leaving a sign of use in each poll. So did thin ones. The sign alone had been 12% of the load.
- Its calls waited on one shared context, whose lock all cores wanted. They now end with their client.
- Each idle wallet's writer kept a timer. Adjusting the timers was 4%.
- It reserved 10 KiB of garbage a payment and makes about 15, so a collection ran on the clock.

It then offered 39,941 a second for 8 s on 4.1 of 7 cores, or 103 µs a payment. That was one run, to one operator of six nodes, on a crowded machine. Five operators at that rate have not been tried since.
The profile is flat: system calls are 14%, hashing 6%, copying 5% and signing 5%. Going much lower would take a pool of its own, and lose what the real one makes true.

## Wallets' own tokens

Visiting wallets used to share one bearer token, which a node verifies once. A real wallet has a delegated token that is bound to its key, so each now has one, signed before the clock starts.
The load keeps only each token's signature. Wallets on open connections still share a token, since a connection shows only one.
`visits` and `visit_dials` used to count the set-up too, which has no faults, and so hid part of the extra dials after an operator is lost.
