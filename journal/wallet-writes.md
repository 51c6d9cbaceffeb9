# A wallet's write, and a desk's takeover

## The problem

A wallet comes online with its key, writes once and leaves. It claimed its chain, read its head, read the whole chain for its
register and ids, and only then wrote. That was five round trips between operators for a payment, and five to seven for a collection.
A desk's takeover read its whole chain too.

## The claim rides on the first transition

The writer presumes one operator's head, and a commit proves it (`2e436b4`). [The protocol](../docs/internals/protocol.md#a-wallets-first-write) has the rules.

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

That still grew with the chain, and passed 5 s at about 4 million payments.

### Archives

We had concluded that no checkpoint could bound it, since a standby must know every id that was ever paid. That was wrong. It need only
be able to *find* any id. So a desk keeps an [archive](../docs/internals/encoding.md#archives) on side chains: the live records, and an index of the others (`14a7bc4`).

| option | verdict |
| --- | --- |
| Load the debts, and hold payments with ids until the old ids are read | Every real desk pays under ids, so the takeover would only look quick. |
| Operators keep an index of ids | One more random write for each payment, at all five. |
| A Bloom filter of the ids | Fifty times less to read, and still without bound. |
| Each transition repeats a slice of the register | It bounds the debts but not the ids, and puts a scan into every draft. |
| Write the archive from the state folder | It saves one reading of the chain, but the folder changes meanwhile. |
| **Chosen:** a background job reads the committed chain, and writes pages that never change | Any writer's archive is right, and nothing changes at the operators. |

Only the last was built. Each page is a side chain of its own, since a read of a longer chain returns up to 2 MiB.

| `BenchmarkTakeover`: 2 million wallets, with the oldest archive possible; mean of three | with no archive, once | with one |
| --- | --- | --- |
| Each paid once; 18 cores, with the nodes | 1.8 s | 2.1 s, with about a million more payments after it |
| Each paid five times; 14 cores that were also overloaded by other work; two runs | 40 s; 51 s | 2.1 s (mean of two); 2.1 s |

Archiving those 10 million payments took 89 s, which is nearly three times as fast as the peak could make them.

Asking for the archive after the head put one more read in a row, which the test of slow operators caught. The two now go together.

**What it does not bound.** A folder that was used before reads all that it missed, and so does the first takeover with a replaced key. While the gap is being filled,
each id costs a page of each run. With 3 million ids archived, on an overloaded machine, a desk then made 2,000 to 4,000 payments a second, or 5,000 to 6,000 with
the filling stopped. Past about 4 million ids the index outgrows its cache, and that was not timed. A large merge of the index also delays the next archive.

## The operators' side

Figures are seconds in the five nodes' profiles, for 12 s of `busy-wallets` on 2 cores a node. The machine was shared, and the same hashing
took up to 1.3 times as long in one run as in another. So compare a change's own rows, and not the totals.

| change, each on top of the last | its rows, before and after |
| --- | --- |
| Two spares do not vote (`8ace8aa`) | At 10,000/s: checking writers' signatures 17.8 to 14.1, in a slower run. The chains' rules did not fall: 12.2 to 13.0. |
| One batch of signatures for a worker's whole pass (`a5c8430`) | For each 1,000 notes/s: 1.41 to 1.22, in a slower run. In `pay-run`, where most are credentials: 20.7 to 12.8. |
| The last 65,000 wallets' records stay in memory (`c91e933`) | At 8,000/s: reading the store 6.7 to 2.2. But collecting garbage rose from 3.6 to 5.0 and 6.1. |
| Those stay encoded (`8a300cb`) | Garbage 6.1 to 1.7, together with `15a6e98`, which freed 150 MB of frames. Not measured apart. |

| one run each, on a busy machine | worst window, ms | collections' p99, ms | nodes' cores |
| --- | --- | --- | --- |
| `busy-wallets` at 8,000/s: before | 322 | 541 | 7.6 |
| with the first two changes | 1,115 | 2,073 | 7.0 |
| with the first three, twice | 173; 504 | 213; 790 | 6.7; 7.2 |
| with all, and that day's changes to the data path and to admission | 58 | 109 | 6.2 |
| the same at 11,000/s, where the load's 8 cores were full | 354 | 1,456 | 7.4 |
| `pay-run`, opaque, 14 s: before. 7% of polls heard "busy". | 334 | 6,204 | 8.4 |
| with the first two changes. 0.1% did. | 124 | 284 | 7.5 |
| `peak-collecting`, opaque, at 24,000/s, with the first three | 35 | 87 | 6.9 |

**Spares.** We had [rejected them](cheap-transitions.md#what-failed-or-was-not-built), since a commit would wait for two given peers. That cost was real. After a restart,
one write in a hundred waited 50 ms for a voter that had missed the wallet's last transition, and the p99 stayed at 64 ms instead of 25.
Asking the spares when that voter fetched the chain did not help (`59215ba`), most likely since its request queued behind its catch-up. It now says at once that it
cannot vote (`0b42a64`), and the p99 was 24 to 35 ms. With two operators lost, spares gain nothing.

That answer also hid a deliberate break: an owner of an old term heard of the new one sooner, and gave up. Its scene now holds the answer back.

**The records in memory help only wallets that write again soon.** The workload's 40,000 shoppers fit. For any other wallet a replica still pays about 20 µs to read one.

**One record for a round's wallets was not built.** A spare now gets one message for a payment instead of three, and writes the chain's record once instead of twice.
What is left of the chains' rules is 11.6 s of 72, the desks' included, and no one step in it is over 3. Sharing a record would save the tail's index and the feed, about 2 s, and needs a new store format.

## Polls and handshakes

| `pay-run`, of 103 s | seconds | µs each |
| --- | --- | --- |
| Reading and writing sockets, mostly the polls' | 15.5 | |
| Signatures, mostly the polls' credentials | 12.8 | under 30 |
| Handshakes | 9.4 | about 400 |
| All surveys, with the desks' and repair's | 5.6 | under 16 a poll |

**One survey for all of a round's polls was not built.** A round's surveys already share one envelope, and one message would still compare each shard's lanes and epochs.
With no survey at all, `BenchmarkEmptyPoll` fell from 14.5 to 4 µs over the five loops, beside about 60 for a poll's credential and socket. Three ways round were rejected by argument:

- Comparing a digest of each shard might halve the survey, which is 3% of a payday's CPU. It fails whenever a note is in flight.
- Asking peers whether the mailbox is empty is no cheaper than the survey, and needs the same epochs.
- Checking no credential for an empty mailbox would tell anyone who has notes waiting.

**TLS resumption was not built** either. It saves a signature, and keeps the key exchange. These are a server's times on loopback, in a program of Go's `crypto/tls` alone:

| 600 handshakes each, on a busy machine | µs: tenth percentile; median |
| --- | --- |
| As now: X25519 with ML-KEM | 297; 436 |
| Resumed | 285; 393 |
| P-256 with ML-KEM | 288; 387 |
| X25519 alone | 189; 295 |

So resuming would save under 1% of a payday's CPU. Dropping ML-KEM would save 3%, and would let recorded traffic, with its tokens and addresses, be read one day.

## Smaller things

- A first fetch asks for the chain's commits while it surveys, if the mailbox has notes. That is one of the round trips above.
- A payment that waited to hear about its desk was drafted again every 4 ms. Drafting fell from 7.8% to 3.6% of the load process's CPU.
- An idle writer kept a timer for an hour. With 40,000 writers in one process, sorting timers fell from 5.0% to 2.2%.

After the last two (`22e97d3`), `busy-wallets` read 347 and 1,325 ms for collections, and 672 for the worst window: no change.
