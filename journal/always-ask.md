# Every visit asks first

## The problem

The brief says that with no majority a write is refused. A wallet that sent its write with its first packet [could not be told that](bugs/doubt-in-an-outage.md) by a frozen or restarted node.

## The options

All are by reading, and only the last was built.

| | round trips over TCP, read and write | what it leaves |
| --- | --- | --- |
| Keep a door's register across restarts | 2, 2 | A frozen node, and a write to disk in each visit |
| Knock with reads only, and hold writes until the greeting | 2, 3 | A pool with half-open connections, and the count of misses behind a balancer |
| Knock with no requests | 3, 3 | That count, and a key exchange at each node that loses the race |
| **Ask in every visit, as over UDP** | 3, 3 | Nothing |

The second is cheaper for a read. But TCP now carries only the wallets whose UDP is blocked, and the last deletes a state of the pool, the trust in a card, and the doubling of asks.
Cards change hourly, and a pass holds only with its own. So the ask over TCP now names the wallet's card, as that over UDP does. That also makes it longer than a TLS record's header.

The busy door's proof stays. Over UDP a door may turn away a knock whose ask found room, and only the proof keeps that write from doubt.

## The cost

A returning wallet's visit over TCP has one more round trip, and two more packets. UDP and the browser are unchanged.
These are the medians of 60 sends by a returning wallet over TCP, from a new client each, in three runs in turn on crowded cores:

| round trip | before, ms | after, ms |
| --- | --- | --- |
| Loopback | 4.4, 3.8, 4.1 | 5.2, 4.8, 4.4 |
| 20 ms | 45.1, 44.7, 45.0 | 66.4, 68.0, 66.4 |

## Silence

A visit that hears nothing for 1.5 s, plus what its dial's first step took, goes on by the next way: UDP, TCP, TLS. That outlasts a starting node's hold on a hello, 0.7 s, and two sendings of a lost datagram.

- A dial takes the next way at the operator's next address, and returns to the silent one last. To try all ways at each address would double the time to pass a frozen gateway, and all addresses by one way would outlast a command's 5 s.
- An open visit is replaced by the pool, as before. An unanswered ping only moves the client's later dials to the next way.
- The next client begins with UDP again. An ask shows nothing of whether knocks pass, so to remember would need a probe of its own.

In the test, a note was saved after 1.7 s where only TLS passes, and after 1.7 to 3.8 s where knocks are dropped. Where small datagrams pass and large ones do not, it first took up to 8.5 s, since each operator's visit opened well. A tester's payment on a path with an MTU of 1,200 stayed in doubt.
So once a client has begun a visit, its further asks fill a datagram, and are lost where that is. The note then took 0.3 to 3.8 s. To fill every ask, as QUIC does, would add 1.2 KB to each visit.

A frozen node now gets one more dial from a wallet that waits 1.5 s for it, and a full link may get a TLS handshake. No surge was run with this change.

## What the independent check excuses

It excused every regular's doubt in an outage. It now excuses only a visit whose knock it has itself kept back, to deliver later. To refuse that write would be false.
