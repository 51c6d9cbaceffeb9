# Transport: WebSocket frames over pinned TLS

## The problem

A node has two cores. It holds 400 to 10,000 client connections that together send 8,000 frames
of 700 bytes a second, and it takes in up to 250 MB/s from other nodes in frames of 5 KB to 1 MB.
CPU for each frame and memory for each connection matter most. Browsers must reach the same protocol.

## What was tried

Three rivals behind the same Read and Write, with the same TLS 1.3 settings:

- **gobwas/ws**: the library does the upgrade and the frame headers, and we own the buffers.
- **coder/websocket** on net/http, helped by reading into a buffer of the right size.
- **grpc-go**: one bidirectional stream with a raw codec, fixed 16 MiB windows and no read buffer.

The rivals and the harness are in commit 70ff24b, under `internal/transport/compare`
(`taskset -c 12-21 go run . gobwas many`). The server is pinned to two cores of a 32-core virtual
machine, on loopback, under 3 s of evenly paced load. Other work shared the machine, so each cell
lists every run. Figures are the server's CPU in µs for each frame, unless they say otherwise.

| load | gobwas/ws | coder/websocket | grpc-go |
| --- | --- | --- | --- |
| 700 B in, 1,000 B out, 8,000/s, 400 connections | 67, 62 | 69, 66 | 106, 77 |
| the same, 10,000 connections | 78, 65, 58 | 84, 66, 59 | 114, 81, 85 |
| 5 KiB in, 4,000/s, 4 links | 85, 53 | 82, 65 | 119, 83 |
| 64 KiB in, 250 MB/s, 4 links | 111, 84 | 175, 134 | 162, 113 |
| 1 MiB in, 250 MB/s, 4 links | 1,218, 808 | 2,248, 1,889 | 2,140, 1,492 |
| the sender's CPU for that 1 MiB | 1,420, 1,125 | 2,775, 2,613 | 1,895, 1,730 |
| handshake, µs of CPU | 391, 335, 349 | 486, 371, 404 | 565, 517, 405 |
| heap and stack of an idle connection, KiB | 11.6 | 20.9 | 36.7 |

Round-trip p99 ranged from 0.25 to 61 ms with the other work on the machine, and decided nothing.

## The choice

gobwas/ws. It ties with coder/websocket on small frames, takes 43 to 63% of its CPU on large
ones, and needs the least memory. grpc-go cost 24 to 85% more CPU on every load, needs three times the
memory, and a browser cannot open its bidirectional streams. The price is that fragments, pings and
closes are handled in `conn.go`.

What the winner does differently:

- The header and the payload share a TLS record, and the records of a long frame are gathered into
  writes of 256 KiB. Both buffers are pooled, so an idle connection holds neither.
- Our dialer's mask is zero, which saves a pass over the bytes at each end. This departs from RFC 6455,
  whose random mask protects plaintext proxies from scripts. Browsers' masks are honoured.
- The handler gets a new goroutine after the handshake: 11.6 KiB a connection, against 15.6 without.

## Wrong guesses

- A 256 KiB read buffer under TLS, to save system calls, gained nothing: 132 and 114 µs against
  120 and 111 at 64 KiB, and 901 and 1,158 against 1,004 and 1,103 at 1 MiB. It was not kept.
- The first memory figures were 8 to 12 KiB too high for all three, because the probe's own
  variables sat on every connection's stack.
- The library hardly matters for small frames. A paced 5 KiB frame with no reply costs about 70% of
  a 64 KiB one, so most of the cost is being woken, and only fewer frames would lower it.

## Admission

Whether a dialer is a node is known only after the handshake, so the limit is applied then, as an
HTTP 503, and dialers with a key have places of their own. Unfinished handshakes are bounded by
dropping the oldest: refusing the newest would let silent sockets lock the other operators out.
Anyone can make a key, so the handler must drop unknown ones at once.

## Reading a thousand clients

With a goroutine reading each connection (`44706c8`), a trace at the peak showed them waiting 37 ms to run at the p99, with
the node's own few goroutines in the same queues. Each collection also walked and shrank their stacks, and drafted each to help.

Now one goroutine polls them all with epoll, and reads only sockets that are ready. A step that is about to wait keeps that
goroutine, and a new one polls on. The ack p50 went from 14 to 10 ms, the p99 from 89 to 73, and no goroutine was drafted any more.

It is our own code because the event-loop libraries that we know of own the socket and bring their own TLS or none, while
this keeps `crypto/tls` and the blocking code for a frame. None of them was measured. Two bugs were found in it: it spun on a
connection that had ended, and could block behind one that was closing. Both have tests.
