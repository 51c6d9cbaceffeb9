# Gateways

## The problem

Connections are much of what a node does for wallets. A handshake is three quarters of a visit's CPU, sockets are a fifth of a direct note's,
and half of what the collector marks belongs to connections. One machine's cores and files also bound how many wallets an operator can serve.
To add a node for that moves shards, and makes calls take a second hop.

## The roofline

Times are from a shared virtual machine, where the same code ran up to twice as fast when it was quiet. They come from profiles of one operator.

| a visit, at 1,000 a second on one core | µs | a direct note's connection, at 14,000 a second on three nodes | µs |
| --- | --- | --- | --- |
| P-256: a key, and the secret | 208 | One read from its socket | 4 |
| The signature | 70 | One write to it | 11 |
| A bare TCP exchange | 40 | TLS records, and decoding | 9 |
| **The least with standard TLS** | **320** | **The least with a socket for each client** | **24** |
| Measured, with the note and its rounds | 690 | The whole note, over all three nodes | 147 |

With a full core a visit takes 460 to 480 µs, since the caches stay warm and rounds are shared. A gateway can move these costs, but it cannot remove them.

## The design

**The node keeps the session.** A gateway passes each connection's frames as they are, over one link, and the node answers as it would on its own socket.
So admission, windows, rates, quotas and revocations are written once and act in one place. A gateway answers no request, so it cannot make "refused" false,
and a session ends with its link, so nothing is sent twice. The two share package `front`: the hello, the token, the holder's key, and the room for frames and replies.

**Logins.** A gateway checks a frame's credentials, and marks the frame if all hold. Otherwise the node checks them, and declines the bad ones as usual.

**Its key.** The operator signs an appointment for a gateway's own key, which only its nodes look at. A node then gives the gateway an X.509 certificate for three days,
and a new one each hour. Only clients accept that. So there is nothing to renew, and a revoked gateway soon passes for nobody.

**A frozen node behind a live gateway** would be worse than a frozen node. The handshake would succeed, and the newcomer's request would be in doubt.
So a gateway accepts nothing once its links have been silent for 100 ms, and hangs up at once if it has none.

| rejected, without being built | why |
| --- | --- |
| The gateway admits and charges requests | Each gateway would add to a token's rate, and would need the revocations. |
| It sends each call to the node that holds its shard | A client's calls must stay in order, and one lost link would end every session. With several nodes, a call therefore takes the same extra hop as before. |
| It takes the seeds' addresses, and passes peers through | No network file would change, but a lost gateway would cut its operator off. |
| A copy of the operator's key | The most exposed machine could vote. |

## A gateway, or the same cores for the node

One operator had two cores for all its processes, and the load had two. Notes were opaque. Runs took 4 to 8 s, three times in turn.
The machine was shared and the load was near its limit, so trust the CPU and not the latencies.

| | node alone | with a gateway |
| --- | --- | --- |
| Visits at 900/s: µs each, in all | 981; 1,017; 1,009 | 1,017; 1,032; 1,007 |
| Of which in the node | all | 320, 330, 320 |
| Their median, ms | 4.3, 4.7, 4.4 | 6.3, 6.1, 5.7 |
| Direct notes at 10,000/s on 1,400 connections: µs each, in all | 100, 101, 102 | 112, 115, 115 |
| Of which in the node | all | 69, 70, 70 |
| The node's CPU to mark one collection at 12,000/s, ms | 23, 22, 25 | 15, 15, 17 |
| Most visits a second, with one core for both | 1,892; 1,969 | 1,840 |

Five operators with two lost then ran on a quiet machine of 32 cores, three times in turn, with sealed notes and no violation.
That was `f0028fec`, which has only the first change of the next section. Times are in ms.

| | node alone | with a gateway |
| --- | --- | --- |
| `peak-two-lost.json` for 20 s, on 2 cores: worst window | 112, 73, 62 | 81, 83, 66 |
| Longest stall | 176, 160, 119 | 184, 161, 184 |
| The first second's p99 | 161, 107, 90 | 55, 64, 61 |
| µs a note | 146, 140, 137 | 155, 160, 154 |
| `visits.json` with 15,000 wallets at 4,000/s for 22 s, on 3 cores: worst window | 81, 78, 77 | 84, 84, 85 |
| `purchase_ms` p99 | 322, 336, 321 | 369, 586, 562 |
| µs a payment | 1,837; 1,793; 1,762 | 2,030; 2,078; 1,994 |

We had guessed that a node with a few links would hold the peak far better, since 90 connections did. It does not once the gateway's CPU comes out of the same two cores.

**A node alone is the default.** A gateway costs up to an eighth more for a visit, an eighth more for a direct note, and 1.5 ms. It takes two thirds of a visit
and three tenths of a direct note off the node, which pays once it has a machine of its own. With five operators those parts are smaller, since replication stays.

## What each change to the node gained

| change | measure | before | after |
| --- | --- | --- | --- |
| Clients' frames are read into memory that is used again | Garbage for each direct note, one operator, one run | 6.2 KB | 5.5 KB |
| Handshakes are signed by the vector code | µs a visit | 735, 721, 714 | 721, 701, 703 |
| A client's connection has no goroutine | The same | 721, 701, 703 | 701, 688, 688 |
| | CPU to mark one collection, ms | 31, 30, 32 | 23, 22, 25 |
| New connections also get idle cores, up to nine tenths | Most visits a second on one core | 1,112; 1,095 | 1,892; 1,969 |

The last came from the comparison. A gateway first seemed to serve 1.65 times as many visits on one core, but the node had only been keeping handshakes to half of it.

## What is left

- The peak on two cores still misses 50 ms, either way. Its slow seconds are the first, the third, that of the freeze, and one near 17 s. They were not traced.
  Only the first improves with a gateway, which points to the spares that all clients dial then. A smaller share for handshakes was not timed.
- The largest source of garbage is now peers' frames, at a fifth. Notes and certificates point into them, so they cannot be used again. No other lasting source passes 5%.
- Loops by shard were not built. With up to two cores for each node, the loop was 28% of the CPU, and did not bind.
- Each gateway has its own allowance for the bytes that a token sends, so more gateways let a token have more bytes declined.
- Clients try an operator's gateways one after another. A frozen one turns a newcomer to the next operator, and not to the next gateway.
