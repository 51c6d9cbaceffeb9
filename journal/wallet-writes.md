# A wallet's write, from the client's side

## The problem

A wallet comes online with its key, writes once and leaves. It claimed its chain, read its head, read the whole chain for its
register and ids, and only then wrote. That was five round trips between operators for a payment, and five to seven for a collection.
A desk's takeover read its whole chain too.

## The claim rides on the first transition

The writer presumes one operator's head, and a commit proves it (`2e436b4`). [The protocol](../docs/protocol.md#a-wallets-first-write) has the rules.

| from the key alone | round trips between operators | the client's calls |
| --- | --- | --- |
| a payment | 5, now 2 | 4, now 2 |
| a collection | 5 to 7, now 3 | 3 to 5, now 3 |

Tests count both. A resumed term saves one more round trip, so a key's client now begins at an operator that its address picks.
A payment through a desk makes one more call, to ask whether that desk has left. An id that was not drawn still costs a write of its own.

| `busy-wallets`, 8,000 notes/s for 12 s, 2 cores a node; one run each | before | after |
| --- | --- | --- |
| collections at p50 and p99, ms | 768; 2,026 | 253; 1,269 |
| settle p99, ms | 2,223 | 1,308 |
| ack p99 in the worst window, ms | 601 | 613 |
| nodes' CPU for a note, µs | 1,060 | 1,081 |

**It buys latency, and no CPU here.** I had expected a tenth. But that workload's payers keep their writers open, and most of its collections
are a wallet's first, and the profiles barely differ. Most likely the claim of an empty chain was cheap, with no entry to check or store.

**A trap that the hash link does not cover.** A writer used to refuse an id once its claim had been renewed. That relied on every other writer
claiming before it signs. A rider's transition can be on its way with a higher claim that no operator has seen, and commit after the refusal.
So a wallet now refuses an id only after a commit of its own, and no id rides onto an empty chain. Both have a scene and a break.
The alternative was to ride under the last writer's claim, which any renewal outranks. It was not built: a new writer would then fence nobody.

**No new message.** A read from 2⁶⁴ − 1 is past the end for an earlier node, and the writer then claims as it must anyway when a page is not enough.

## Snapshots

| option | verdict |
| --- | --- |
| Put the register in the balances' checkpoints | Those would have to be rare, and reading a balance would then take two calls. |
| Repeat only the live records, and read tags and ids when they are needed | The least to read. But a draft could no longer be booked without waiting for the network. |
| **Chosen:** now and then repeat everything, as ordinary edits | One call gives all. A reader that knows nothing of it is still right. |

Only the last was built. Ids and tags never expire, so a snapshot grows with a wallet's payments, by about 100 bytes each.

## A desk's takeover

A snapshot is no use to a desk. Nearly three quarters of what it reads are ids and tags, which a snapshot would only repeat.
Most of the time went into storing them.

| `BenchmarkTakeover`, 2 million wallets paid under ids; 22 cores, with the nodes | seconds |
| --- | --- |
| Each page's entries in one write | 5.7, 6.0 |
| Sorted writes of over 100,000 entries | 6.5 |
| **Chosen:** each reader builds tables, and Pebble takes them in whole (`385ced5`) | 2.3 |

Pebble still logs sorted writes, and flushes them one at a time. Fitting the spans' lengths to
the first page was also built and dropped: it put one more read in front of all others, which a test of slow operators caught.

A chain of 100,000 small transitions took 0.75 s either way. There the limit was the operator's loop, with two lookups for each.
One scan for a page halved that loop's share (`0cd1265`).

**A takeover still grows with the chain.** It takes 5 s at about 4 million payments. A standby must know every id that was ever paid, so no
checkpoint bounds that. Operators would have to keep an index of ids, which is one more random write for each payment at all five. `desk prepare` remains the cure.

## Polls and handshakes

| share of the nodes' CPU | `peak` | `busy-wallets` at 8,000/s | `pay-run` |
| --- | --- | --- | --- |
| checking credentials | 2.0% | 1.8% | 15% |
| handshakes | 2.0% | 0.4% | 9% |
| of which, the certificate's signature | 0.2% | | 1% |
| all surveys, with the desks' and repair's | 1.8% | 1.5% | 4.5% |

**One survey for all of a round's polls was not built.** With no survey at all, `BenchmarkEmptyPoll` fell from 14.5 to 4 µs over the five loops.
So 10 µs is the most to gain, beside about 45 for the poll's credential. At 2,000 polls a second that is 0.3% of the peak's CPU, and a node's round holds only one or two polls.
A shared message would still compare each shard's lanes and epochs. Two ways round that were rejected by argument:

- Comparing a digest of each shard fails whenever a note is in flight, which is most of the time on a payday.
- Asking peers whether the mailbox is empty costs each a read of its store, which is no cheaper than the survey.

**TLS resumption was not built** either. It saves the signature, and keeps the key exchange, which is half of a handshake.

Credentials are the next thing to cut. A worker could check those of one pass together, as voters do with transitions.

## Smaller things

- A first fetch asks for the chain's commits while it surveys, if the mailbox has notes. That is one of the round trips above.
- A payment that waited to hear about its desk was drafted again every 4 ms. Drafting fell from 7.8% to 3.6% of the load process's CPU.
- An idle writer kept a timer for an hour. With 40,000 writers in one process, sorting timers fell from 5.0% to 2.2%.

After the last two (`22e97d3`), `busy-wallets` read 347 and 1,325 ms for collections, and 672 for the worst window: no change.
