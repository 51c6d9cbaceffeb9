# Benchmarking a real day

The benchmark timed direct notes over open connections, on an empty disk. Its shoppers had endless money, and a purchase counted
once the wallet's own chain had it. So it could not see the product's largest gap: a wallet says "saved" while the desk that owes it
the money is offline, and the shop gets nothing. [The manual](../workloads/README.md) defines the keys that close this. These are
the choices behind them. The options that were rejected were reasoned about, and not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a shop know a purchase? | By an order number in the memo, as a real shop does. | Following note ids from desk to desk, as before. That lost the trail across load processes, kept only one part of a payment, and would need rewriting for any other route. A hash of the id cannot go into the memo once ids are drawn for given terms. |
| Where is a wallet's saved state? | In `client.Memory`, behind the library's ordinary store. | A state folder each: that is a Pebble database and several fsyncs for each visit, on the nodes' disk. No state at all: every visit would be a key-only one. |
| When is a payment "written"? | The library says so, through `OnSent`. | Watching the socket. TLS hides the frames, and a wallet with saved state signs before it connects, so the first write after signing is the handshake. |
| What does a visit share? | Nothing. It even verifies operators' signatures afresh. | The process's one `Network`, whose cache of rounds would let one wallet's check serve the others. A whole new one each has a table of 2,048 places to clear. |
| Which way does the clock move? | Forwards, in the nodes' hidden command and the clients' options. | Living the history in the past, which would leave the timed run on the production command. But the network is founded at the true time, so its chains would run backwards. |
| Who learns a purchase's end, with several load processes? | The buyer's process. After the run the shops' processes send it their credits, through the network. | The shop's process. It knows the plan, but not when a dropped purchase was repeated, nor whether a shopper was found. |

The checker's new rules read bookings, which say what money moved and not which notes carried it. `internal/bench/model.go` makes them,
and holds all else that depends on how wallets' money moves. A balance counts a payout from when it was signed, and a purchase from when its
shop had the certificate. A check of the totals alone would let a later payout hide a double spend.

## What the first runs showed

Five nodes and the load shared four cores, with 3,000 shoppers at 200 payments a second for 15 s. So these show behaviour, and no capacity.

| Workload, scaled down | `verdict_ms` p99 | `purchase_ms` p50 | `purchase_ms` p99 |
| --- | --- | --- | --- |
| `aged`, in which one desk is away for a moment | 65 | 94 | 231 |
| `wallets-two-lost`, with 20 desks offline until the clock stops | 30 | 4,451 | 15,049 |

One wrong guess: `longest_stall_ms` first read 2,061 ms in a healthy run of `visits`. It counted the wait of a transition whose wallet the benchmark had cut off
or fenced, until a later visit learnt its fate. Those are now left out, like a crashed desk's.
