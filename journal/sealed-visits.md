# Sealed visits

## The problem

A wallet connects for each payment. [The cheapest TLS](visits.md) still made a node generate a key, derive a secret and sign, and then check a delegated token's two signatures and a login.
That was about 480 µs a payment here, more than all the rest of its work at one operator. On many machines the handshake and the login were 28% of a node's CPU,
and packets ran out before cores did. [The format](../docs/internals/visits.md) is what replaced it for wallets.

## The roofline

A study timed the edges alone, with one request and two replies on one core, as µs of the server when saturated and at 1,500 a second.

| | saturated | paced | round trips |
| --- | --- | --- | --- |
| **Bare TCP** | **67** | **117** | 2 |
| TLS 1.3 with P-256, as it was | 249 | 413 | 3 |
| TLS 1.3, resumed | 269 | 426 | 3 |
| QUIC with early data | 591 | 543 | 1 |
| Noise NK | 178 | 333 | 2 |
| HPKE in a worker | 115 | 173 | 2 |
| The same with no exchange, which is no standard | 86 | 124 | 2 |
| HPKE over UDP, which needs retries of our own | 75 | 111 | 1 |

## The two rivals, built

One operator on 3 cores took 2,000 payments a second for 8 s from 4,000 real wallets, a fifth of them with only their key. The cache of tokens was shrunk in proportion to 2 million wallets.
Figures are µs a payment from the node's profile, on a machine that other work shared. Each column is one run, with the data in memory.

| | TLS | TLS with a pass | sealed | open connections |
| --- | --- | --- | --- | --- |
| Token and login | 121 | 22, 29 | 21, 19, 29 | 1, 0 |
| Exchange and signature | 122 | 114, 106 | 38, 41, 34 | 0, 0 |
| The rest of the handshake | 88 | 127, 94 | 18, 22, 24 | 2, 2 |
| Sockets | 156 | 152, 146 | 114, 118, 125 | 61, 54 |
| Hello, session and frames | 81 | 91, 84 | 34, 29, 40 | 25, 32 |
| **What visits add** | **478** | **416, 370** | **136, 140, 163** | |
| The whole node, by its CPU clock | 819 | 757, 745 | 475, 472, 531 | 319, 388 |

An earlier round, while others' work took the same cores, gave 454 for TLS and 145 sealed. The third sealed run and the second open one were a pair, in a slower minute. Only that pair has the change to packets below.

**The pass inside TLS lost.** It saves the 100 µs of signatures and nothing else, so sealed visits are 2.7 times cheaper still, and a round trip shorter.
It stays as [a patch](sealed-visits-tls-pass.patch) that applies to 8c7c9d2c.

**The goal of 130 µs is missed by 5 to 25%.** The study's machine had TLS at 394 and its prototype at 124, so the ratio is the same or better: 3.3 against 3.2.
What stands in the way is 60 µs of sockets, 38 of the exchange, and 22 for wallets that kept nothing. Of the sockets, 24 are the write of the greeting.

## With two operators lost

`visits.json` cut to 20,000 wallets and 20 s, with its kill and its freeze, on 24 shared cores and with the data in memory. The whole workload needs 30 cores. One run each.

| payments a second; cores an operator | | worst window, ms | purchases' p99 | verdicts' p99 | dials a visit | nodes' µs | the load's µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000; 2 | TLS, at 8c7c9d2c with the small cache of tokens | 3,597 | 3,622 | 3,413 | 3.14 | 1,177 | 2,531 |
| 5,000; 2 | Sealed | 220 | 718 | 436 | 1.19 | 963 | 1,904 |
| 3,000; 3 | Sealed | 161 | 301 | 237 | 1.17 | 1,594 | 2,101 |
| 4,000; 3 | Sealed, with the load's 9 cores full | 946 | 1,433 | 1,101 | 1.18 | 1,229 | 1,809 |

Every note was acknowledged, with no violation. **The window of 150 ms is missed,** and the whole workload was not run.
At 3,000 a second, each second's p99 is 40 to 60 ms with all up or one killed, 110 around the kill, and 130 to 175 for as long as one is frozen.
So it is most likely the visits that meet the frozen operator: 35 ms, a second dial that waits for its welcome, and then a write that needs all three survivors. That is not traced.
To send the requests with the second knock too would save a round trip, and leave more writes in doubt.

## What each smaller change gains

| change | gain | cost |
| --- | --- | --- |
| Delayed acknowledgments at both ends, and a close by reset | A send's visit is 7 packets, against 11 over TLS. In a run of 1,100 visits, all packets fell from 26,000 to 19,600. No socket stays in `TIME_WAIT`. | A lost reset leaves the node's socket to its keepalive. |
| Remembering lost operators for 30 s | With it, 1.17 to 1.19 dials a visit. A wallet that comes back later than that gains nothing. | An operator that is back waits 30 s for those wallets. |
| A wallet's other choices follow from its key | It has a pass at the operator that it falls back on. Not timed. | |
| A head start learnt from the last two visits | In the pool's model, one dial on a line of 200 ms, where it took several | After two slow visits it leaves a frozen node later, by up to 500 ms. |
| Redialling a failed operator 16 times later, while another is only slow | In the model, 12 dials in 30 s for 27 when handshakes hang, and 16 for 33 when nodes fall silent | None while an operator says that it has no majority |
| Pinging for a verdict after 400 ms and not 150, once the order is saved | A study counted 0.4 to 0.8 pings a purchase. Not timed. | A freeze between receipt and verdict shows 250 ms later. |

## Decisions

- **Workers accept all connections,** and hand those of TLS to the entrance through a queue of 16. One accepting goroutine would have been simpler, but wakes two threads for each visit.
  When the queue is full or the budget is spent, connections stay in the kernel, as before.
- **A node signs its gateways' cards.** A certificate chain would have made each client parse X.509, and a revoked gateway's cards end in a day, not three.
- **The login is in the hello,** so the greeting can always be the first frame. The prototype decoded the first requests twice to find it.
- **A pass is bound to its token's issuer's tenure, not to the generation.** Only that handover ends the token. So a pass that no longer fits means a token that has lapsed, and needs no retry.
- **A pass ends a day after the signatures were checked,** however often it is renewed. Otherwise one theft of a door's memory could forge a login for as long as the process runs.
- **A rebuff closes the connection.** To go on over it needs a way to skip the dead chunks, and a pool that puts calls in doubt on a living connection. The wallet goes to its next operator instead.
  A restart so costs each wallet one dial. Behind a balancer, a wallet soon asks first, and is then no slower than over TLS.
- **There is no final chunk.** Frames have sizes, and any end is silence.
- **A POST goes through a pair of sockets to a worker,** so no rule exists twice. It counts as three sockets. An empty frame of requests ends its response, since a proxy may buffer until then.
- **A visit whose wallet has hung up is dropped only while the port is behind.** Always to drop it would have made the benchmark's lost answers into lost orders, which are easier.

## What users lose

Forward secrecy comes after a day. And a returning wallet's write is in doubt, not refused, if its first operator is frozen or has restarted and the others decline.
No answer of a new process can prove that the old one did not take the packet. The test on real processes shows that this matters: it holds a first packet back during an outage, and the payment arrives once when that is sent later.

## Wrong guesses

- **Hello-only visits were free.** A bound token used to count from its first request, when it showed its key. A visit shows it in the hello and took its place then, so one token could have filled a node. It now counts from the hello.
- **"Ask first until the same card comes twice"** would never have ended for a wallet that visits less than hourly, since cards rotate. The number of visits that ask now doubles with each miss.
- **Pinging late for every verdict** failed the test that a held request leaves a frozen operator in 200 ms. So only a node that has just saved the order is spared.
- **A register with the caller's time** would let a worker that was frozen between reading the clock and taking the lock admit a copy. The register's time only rises.

## An independent review

A reader who had written none of it looked for replays, wrong clocks and floods. **No hole was found in the format, and four in the limits around it.** All four are mended, each with a test that failed before.

| hole | who could use it | mend |
| --- | --- | --- |
| A POST left the lobby once the door had closed on it, though its body had not ended. The HTTP server then waited for the rest with no deadline. | Anyone. Of 200 such requests, a real node still held 200 sockets after 15 s, and now none. Requests that were only slow were closed before too. | It leaves the lobby only with a whole body. |
| The server writes a response's end after the handler returns, also with no deadline. | Anyone who sends requests and reads nothing | The connection goes back to the lobby first. |
| After a malformed or overlong body, the server never noticed a hang-up. The visit kept three places. | A token's holder, up to its connections | Such a visit ends. A stated length past the limit gets 413 at once. |
| The worker chose its meter before the hello. So up to 512 KiB behind it were free of the token's allowance of bytes, in every visit. | A token's holder. Its rate of requests did apply. | The worker asks the meter again after the hello. |

The first three have one cause: Go's HTTP server reads and writes outside the handler, and here only the lobby bounds that.

### What was read, and holds

| question | answer |
| --- | --- |
| Is a key or a nonce used twice? | Each visit has a new enc, and each answer a new random nonce. A key seals passes for an hour, which at 40,000 a second is a thirtieth of GCM's limit for random nonces. |
| Can a cut stream mislead? | A part of a frame is never taken. A dismissal declines requests only under the visit's key and before the welcome. |
| Does the register forget too soon? | An entry outlives one whole turn of over 20 s, and a date passes for at most 20. All of a process's workers, loops and ports share one. It is never full, and only the rate of connections bounds it. |
| Can a forged time or an old card do harm? | They cost a dial. A forged time, or a clock that has jumped ahead, can date a packet up to a day ahead. Whoever keeps it can have it arrive then, once, and the wallet was told "in doubt". |
| Does a pass outlast anything? | It replaces only signatures. It shows a key with no custody, so a replaced key gains nothing. A handover needs a new key, so no old token fits again. |
| Does a login fit another visit? | Its nonce depends on the door's key and the enc, and it names the operator. So an operator gains nothing by signing a card for another's door. |
| Does a busy door's proof hold? | It covers the key, the date and the enc, and follows the one entry in the register. Another head under the same pass gives another proof. |
| Can a reset make a doubt a refusal? | No. It can only lose a dismissal, which leaves a doubt. |
| Are secrets stored? | The wallet's are sealed to its key. The door's private key has no copy on the heap. The key for passes is dropped and not overwritten, and opens no visit. |

A resumed snapshot of a process's memory would take old packets again. The runbook already forbids that. `docs/promises.md` is true of visits.

### What was run

`promisecheck` had made sealed visits only through the commands. It now has regulars, which send each note once from a new client, and one rival that pays so. Their network sends first packets again, and delivers some only late.

One untimed run had altered constants, on a crowded machine. Keys rotated every 3 s and lasted 35 s, and wallets' clocks jumped every few seconds, by 5 s to an hour either way.
There were 12 regulars, and about two in three met their operator's two gateways in turn, as behind a balancer. The faults were kills and freezes of nodes and of gateways, a frozen majority, a reboot of all, a handover and a new key.
Every check held. The regulars had 5,019 notes saved, 18 refused and 33 in doubt, and the rivals made 97 payments. Of 1,429 first packets that were sent later, 389 had not come before.

A run of all the local faults, with nothing altered and with the busy door built, also held every check: 3,758 saved, 7 refused, 10 in doubt, 748 payments of rivals, and 1,491 late packets.
An earlier one, which shared its cores with the altered run, was not judged. Mending a lost archive took over its minute, though it advanced throughout, and the test then ran out of time.

Neither tried a door that is busy on purpose, a node's own wrong clock, or a real proxy before the POST. No client makes visits by POST yet.

## Not built

- A resumption with no exchange would save 38 µs, and is no standard.
- Holding the greeting back for an answer would save a write in reads, and take that time from the 35 ms in which a frozen node shows.
- TCP Fast Open would save the other round trip, where middleboxes allow it.
