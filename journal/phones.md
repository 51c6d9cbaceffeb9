# The TypeScript client pays by POST

## The problem

The client kept one WebSocket for each operator. A new one took four round trips, and every proxy had to pass it. After a change of network each
socket was given up only after 5 s, which was a payment's whole timeout, so 4 payments of 4 were refused. The page was 350 KB, uncompressed and fetched
on every visit, and the node closed any web connection after 10 s. At 64 kbit/s it never opened.

## The design

Each batch of requests is one [sealed visit](../docs/internals/visits.md#in-the-typescript-client). `fetch` hides three things that a socket shows, and each needed a rule.

| hidden | options | chosen |
| --- | --- | --- |
| Whether a failed request left | Count every failure as doubt. Then a write in a plain outage is never refused. | A write follows a fresh sign of life. A purchase reads first anyway, so only a lone direct note pays a round trip for it. |
| Which connection a request takes | `Connection: close` costs two round trips a visit. Waiting out each dead connection takes up to six timeouts. | After one silent visit, one-byte asks use the dead connections up. They are safe to repeat. |
| An upload's progress | A timeout by size alone waits minutes for a frozen node. | The time stands still while the operator answers pings, down to 8 kbit/s. |

The door's time is kept as it will be on arrival: its reading, less the moment at which the request left. Reckoned from the answer's arrival, as over TCP, it would be
5 s behind after each held fetch through a proxy that buffers.

Behind a balancer that takes turns, a client that adopts each card that it is shown always knocks at the wrong door. Sealing the requests for several doors in one body
would let a repeated POST arrive twice. So the same bytes are posted again until they meet their door. That costs a round trip for each other door.

## Times

Chromium, five operators on one machine, and a proxy that adds 100 ms to each round trip and 200 ms to each new connection. It limits no rate.
Three networks of each version ran side by side on 24 cores. In ms, median and range.

| | 4a9cd4a1 | sealed visits |
| --- | --- | --- |
| First load of the page (3 each) | 1,628 (1,624 to 1,641) | 1,548 (1,531 to 1,611) |
| Open page, from Confirm to Saved (15) | 677 (576 to 760) | 597 (585 to 615) |
| A shop's link, later visit: the page loads (9) | 1,223 (1,188 to 1,245) | 829 (719 to 873) |
| From the passphrase to the review (9) | 1,131 (1,096 to 1,155) | 1,105 (1,055 to 1,124) |
| From Confirm to Saved (9) | 596 (578 to 621) | 665 (628 to 721) |

At 64 kbit/s the page now opens in 24 s the first time, and in about 1 s afterwards (one run each, on a crowded machine).

**The transport gains little on a good line.** A purchase is about five requests in a row, and only the last is the order. The others read the chain and the mailbox,
to look for another device's payment. Each now also pays for a key exchange, and sometimes for a second connection. Fewer reads are the next gain.

**An open page costs a node more.** It makes about 11 visits every 2 s: five pings, and its reads. `watch()` shows a payment at once, but a change by another device,
or an outage, brings no note. So the page still reads every 2 s.

## Wrong guesses

- On a line with a round trip of 3 s, each operator that had been asked for its card was also sent the note. Now only the first to answer is.
- A pause between the pieces of a large page looked like silence, and ten copies shared the slow line. A frame that has begun to arrive is now waited for.
- HPKE by the browser's own cryptography waits for another thread about 35 times a visit, by a count of the library's calls. On a starved machine, reads took over 5 s. HKDF now runs in the page's thread.
- A shop's link passed over a page that was 300 ms slow. A wallet is stored under one page, so the first now has a second.
