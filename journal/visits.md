# A cheap visit

## The problem

A real wallet connects for each visit. That took five round trips: TCP, TLS, the WebSocket upgrade, the hello and the request. A node admitted
400 handshakes a second for each core, whatever they cost, and clients dialled 1.9 times a visit under load. So with two operators lost,
three nodes of 2 cores served about 2,300 visits a second.

## The roofline

Standard TLS 1.3 makes a node generate a key, derive a secret and sign. Times are from a 32-core virtual machine that other work crowded,
where the same code ran up to twice as fast when it was quiet.

| the least for one visit | a node's CPU | round trips |
| --- | --- | --- |
| A TCP connection with one request and one answer, measured | 40 µs | 2 |
| P-256: the node's key, and the shared secret, by the profile | 63 + 96 µs | 1 |
| Its Ed25519 signature, by the profile | 56 µs | |
| **In all** | **255 µs** | **3** |

So a core opens at most about 3,900 connections a second there. At 7,500 visits a second on three operators, that is 0.64 of a core each.
A receipt needs the three round trips, one more to the slowest of a majority (25 ms), and an fsync. With disks and ticks at 35 ms, 90 of the 150 ms remain for
getting past lost operators.

## What each change gains

A server on two cores ran `transport.Serve` with an echo. Another process made 1,200 connections of each kind, eight at a time, three times in turn.

| connection | server's CPU, µs | round trips |
| --- | --- | --- |
| Before: X25519 with ML-KEM, the upgrade, and a wait for the welcome | 755, 808, 792 | 5 |
| Only without the upgrade and the wait | 720, 704, 730 | 3 |
| Only X25519 alone | 519, 560, 529 | 5 |
| Only P-256 alone | 505, 499, 507 | 5 |
| **Chosen: P-256, with no upgrade and no wait** | **450, 464, 415** | **3** |
| Bare TCP | 40, 33, 48 | 2 |

That is 1.8 times cheaper, and 1.7 times the roofline. The rest is flat: the key schedule, growing a stack, garbage and system calls.

**P-256 alone gives up the post-quantum exchange.** Someone who records a client's traffic, and later has a quantum computer, could read its token and
what operators see. Notes were never safe from that, since they are sealed with X25519. Forward secrecy against everyone else stays. Nodes keep ML-KEM among
themselves, and accept it from any client that offers it.

**No upgrade.** RFC 6455 forbids frames before the upgrade's answer, so a client leaves it out by ALPN. The upgrade stays for nodes, for plain WebSocket libraries,
and so that another version is told to upgrade. A full node also falls back to it, so it says "full" before any request has left.

**No wait for the welcome.** The challenge is the TLS channel binding of RFC 9266, to which both ends contribute. So a login is worthless on another connection.
A browser cannot see that, and asks for its challenge to come right behind the upgrade, which makes four round trips of five.

**"Refused" stays true,** because a node takes no request before its welcome. A dismissal without one declines them all. Any other end leaves them in doubt.
The price is that a node which dies just after its handshake now leaves a request in doubt that would not have been sent yet.
In Go only a client's first connection opens early: a spare or a replacement gains nothing by it.

A node that has just started holds a hello for up to 0.7 s. At first a client took that for a dead node after 0.4 s, and gave its socket away with the request in it.
So in an outage just after a node's start, up to a third of the writes ended in doubt that used to be refused. An early connection now gets that much longer, and none of 60 did.

**Admission by cost.** New connections get half of the cores. Each is charged the time that its handshake held a turn to compute, and 150 µs for its socket.
At the costs above that is about 1,100 a second for each core, where the cap was 400. It is more on a faster machine, and less for dearer handshakes.
The price is that a storm of dials may take half of a node, where the cap was meant to allow a fifth. This change was not measured by itself.

**Lost operators.** A newcomer gives each of its first two dials 35 ms, or three round trips, and does not count what its own process took over a handshake.
It hangs up on the dials that lose, and a node skips a dialer that has hung up. In the pool's model it passes any one lost operator within 50 ms and any two within 90.
Before, a frozen one cost 25 ms, a second 75 more, and one that accepted nothing 80. A frozen node is of that kind as soon as its backlog is full.

## On five nodes

The nodes and the load shared four cores of the crowded machine, so trust the CPU and the dials more than the times. Operators were up to 25 ms apart.
Runs took 5 s, in turn. "Lost" is one killed and one frozen, which makes 1.5 dials a visit the least while it lasts. These runs came before the rule on a client's own delays.

| visits | | dials a visit | nodes' CPU a note, µs | ack p99, ms |
| --- | --- | --- | --- | --- |
| Opaque notes, 1,000/s | before | 1.88, 1.83, 2.27 | 3,152; 3,040; 4,617 | 3,688; 3,015; 6,550 |
| | after | 1.12, 1.00, 1.07 | 1,941; 1,930; 1,831 | 162, 82, 177 |
| The same at 300/s, two lost | before | 1.41, 1.41, 1.39 | 3,655; 4,037; 4,050 | 66, 67, 67 |
| | after | 1.41, 1.40, 1.40 | 3,495; 3,491; 3,776 | 76, 76, 78 |
| The mix of `visits.json` at 200/s, two lost | before | 1.88, 1.71, 1.88 | 6,451; 6,653; 6,797 | 116, 108, 143 |
| | after | 2.58, 2.34, 2.48 | 6,569; 6,448; 6,720 | 123, 117, 149 |

- The first pair is at the edge of those four cores, where second dials fed an overload. At low rates a node's rounds cost far more than its handshakes.
- Passing a frozen operator takes 10 ms longer, which is the price of the longer head start.
- Dials rose in the last pair. They include the funding before the clock, when 1,500 wallets start at once in one starved process, and take over 35 ms to connect at all.
- At 3,500/s with two lost, both builds collapsed on those four cores, and the checker called both `stalled`. In one run each, 4,608 of 21,000 notes were saved after, and 6,808 before. The next section has the cause.

## The collapse

Six seconds of too many visits stopped all writes for a minute, even once all five operators were back.

**Wrong guesses.** The budget was the first suspect, but one operator on one core saved 1,246 and 1,303 a second when it was offered 2,000 and 4,000.
The second was that waiting clients look up too often. They already do so less as they wait.

**How it was found.** The stalled run made 53 dials a visit. `ss` showed each node with 1,275 sockets, which is about the size of its lobby there, and as many that it had closed.
A full lobby pushes out its oldest handshake. So once a handshake takes longer than the lobby takes to turn over, none finishes, and all dial again. It had two ways to get there:

- **Slow dialers.** A starved client connects seconds before it speaks. Now the kernel keeps a socket until its first bytes have come (`TCP_DEFER_ACCEPT`).
- **A slow node.** The budget counts on half of the cores. With less, handshakes queued for their turns inside the lobby, several times each. Now a socket is accepted only with a turn in hand.

Besides, a starved client took its own lateness for a machine that is off, and dialled two more. Now it asks the kernel whether its dial has finished.

Five operators with two lost, opaque notes, one run each on four cores of a shared machine. Each row adds one change.
The last two also had clients look up less often, which was then dropped. The stalled runs on the right were ended after 45 to 50 s.

| | 3,500/s; the load starves too | dials a visit | 1,800/s; all nodes on one core | dials a visit |
| --- | --- | --- | --- | --- |
| Before | 31% saved; stalled for 61 s | 53 | 52%; stalled for 28 s | 30 |
| Accept once heard | 100%, at 821/s | 5.2 | 68%; stalled for 27 s | 31 |
| A client's own lateness | 100%, at 1,373/s | 2.1 | 78%; stalled for 27 s | 17 |
| Accept with a turn | 100%, at 1,380/s | 1.7 | 100%, at 1,491/s | 3.8 |

The cores were full in the last row, so those rates are the capacity. The dials include those that the killed operator refused.
Four later runs at 3,500/s, while the machine was far more crowded, also saved every note. They made 1,081 and 1,214 a second in the first setting, and 588 and 930 in the second.
Their longest stalls were 4 to 13 s.
The port for browsers at first had only the first change, since Go's HTTP server ran its handshakes. Both ports now share one `Entrance`, with one budget, and the HTTP server is handed finished handshakes.

## On a quiet machine

`visits.json` with 15,000 wallets at 2,500 payments a second, on 3 cores an operator of 32, three runs in turn. Before is 2a796183, and after is 881ca75e.
Every note was acknowledged, with no violation. The first pair ran while the host was busy.

| | before | after |
| --- | --- | --- |
| Worst window, ms | 383, 176, 174 | 563, 127, 124 |
| `verdict_ms` p99 | 279, 172, 170 | 305, 114, 111 |
| Nodes' CPU a payment, µs | 2,731; 2,721; 2,645 | 2,541; 2,570; 2,479 |
| Dials a visit | 1.38, 1.43, 1.44 | 1.60, 1.45, 1.65 |

So the CPU fell by only 7%, since wallets' transitions cost far more than their connections. The dials did not fall.

## With tellers

Once a purchase was an order, its connection was about half of what it cost a node, and two fifths of what it cost the load. These counts are by reading.

| for a purchase | before | after | the least |
| --- | --- | --- | --- |
| Handshakes; round trips to the receipt | 1; 3 | 1; 3 | 1; 3 |
| The client's writes | 4 | 2 | 2 |
| The node's writes | 4 | 3 | 3 |
| Goroutines that the node starts | 2 | 0 | 0 |

The client's last handshake message, its hello and its requests now share a packet, and the welcome goes with the receipt. These were not timed apart from [the other changes](cheap-payments.md).
The handshake is still a third of a node's CPU, and half of that is P-256 and the signature. A connection leaves about 24 KB of garbage in the client.

| tried | finding |
| --- | --- |
| `Dialer.DialTCP`, to skip the resolver | It binds a port before it connects, so no port is used again for a minute. `bind` became 75% of the load's CPU. |
| Checking a receipt's three signatures together | 154 µs against 163 to 188, which is under 1% of the load. |

## Not built

- **Session tickets.** Go resumes only with a new key exchange, which saved a fifth (400 µs against 496), and a newcomer has no ticket. TLS 1.2's tickets cost 118 µs, but give up forward secrecy.
- **TLS early data** would save a round trip, but can be replayed, and a call must arrive at most once.
- **Dialling two operators at once** passes a frozen one for nothing, and doubles everybody's handshakes.
- **A head start of 35 ms in browsers** would double the handshakes of most. They [learn theirs](frozen-nodes.md#browsers) instead.
