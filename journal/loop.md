# The loop, and a store that ages

## The problem

One goroutine runs all of a node's rules, so its time for each note is the node's ceiling. That ceiling fell as the store grew:
in `endurance.json` the last peak timed out with the loop 100% busy and five of eight cores idle, and in `long-run.json` the p99
rose from 38 to 178 ms ([beyond-capacity.md](beyond-capacity.md)).

Unless it says "quiet", a figure here is from a 32-core machine that ran other work at a load of 40 or more. Shares of a profile are
steady there, and times are not, so variants ran side by side.

## Where the time went

Profiles of the loop alone at `c89f872`:

| traffic | µs a note | largest parts |
| --- | --- | --- |
| `pay-run.json` | 13 | Filing a wallet's note 30%, nearly all of it cache misses and copies. Reads of the store 14%. Closing rounds 15%. |
| `endurance.json`'s at 40,000/s | 11 | Filing 23%, much of it for desks that had fallen 0.8 s behind. Copying notes into the log's frame, and growing that, 14%. |
| `BenchmarkAgeing`, after 4 million payments | | Seeks in Pebble 68%: scans of mailboxes, and lookups of each payee's usage and chain |

We expected hashing, Merkle trees, signing and receipts to matter. Together they are under 5%, so they stayed on the loop.
The loop waits for memory. In an old store it also walks Pebble's levels, for two lookups on every replica for every note that it files.
Meanwhile compactions copied each waiting note again and again, and never caught up.

## What changed

"Payment" is `BenchmarkPaymentToAnAbsentWallet`, in µs of the loop, with each pair run side by side.

| commit | change | gain by itself |
| --- | --- | --- |
| `78bb3ca` | The syncer encodes a round's notes into the log. | Took that 14% off the loop. It is a share of a profile, and was not timed apart. |
| `d318675` | A mailbox's usage is a tally. Filing adds to it without reading, and the checkpoint works out the sum. | With the row above, payment 17.4 to 16.2, and 13.0 to 12.1. One lookup less for each note. |
| `d318675` | Large inserted values are bodies, which go straight to Pebble's bottom level. | An old store wrote 4,900 bytes for a payment, not 8,900 (quiet). A new one writes 1,600. |
| `d318675` | A wallet's new spent ids get a new page, and not a rewritten one. | Removed a read that was 8% of the old store's loop. |
| `00533c0` | Writes reach the layer 64 at a time, so their cache misses overlap. | Payment 16.2 to 13.9, and 12.1 to 11.0. |
| `93a7955` | A bound in memory shows that a new note is not spent, so its chain is not read. | Removed a lookup that was 9% of the old store's loop. |
| `93a7955` | Other goroutines read ahead what polls and collections need. | See the next table. |
| `a9ba0e4` | A checkpoint hurries once the next layer is 40% full. | In a payday every node stood still once for 390 to 530 ms (quiet). In one run afterwards the node that we traced never waited. |
| `a9ba0e4` | Pebble's first level is 64 MiB, not 256. | Bytes written for a payment fell from 4,900 to 4,700, and 20 s later from 4,800 to 3,500 (quiet). |
| `7aedc45` | The queue also fetches the groups of its keys. | Payment 18.9 to 17.5, 13.5 to 12.7, and 9.7 to 8.9. |
| `0395eda` | A bound in memory shows that a mailbox is far from its quota, so admission does not read it. | In the network below, over 85 s, lookups fell from 19% of the loop to 14%. The ack p99 did not move: 903 and 886 ms. |

Against `c89f872`, and with the same hours' changes to lanes and feeds, payment fell from 23.2 to 17.5, 17.6 to 12.7, and 13.1 to 8.9.
Under `peak.json`'s traffic at 80,000/s the loop used 6.4 µs of CPU a note.

`go test ./internal/protocol -run xx -bench Ageing -benchtime 1x -age 3000000` fills one node's store, and offers 8,000 payments and 2,000 polls a second
before and after. Its one operator serves every poll and admits every note, which then still took a read. So those reads weigh five times what they do among five operators. Quiet, one run each, in µs for a payment:

| | `c89f872` | `93a7955` |
| --- | --- | --- |
| loop, new store, no reading ahead | 31 | 26 |
| loop, old store, no reading ahead (under 4 cores) | 100 | 93 |
| loop, old store, reading ahead | 71 | 33 |
| all CPU, old store, reading ahead | 201 | 183 |

## A network that ages

This is `long-run.json` with 78% of 18,000 notes a second going to wallets, for 225 s, on 2 cores a node. Both networks ran at once on one otherwise
quiet machine and its one disk. Each load process had 6 cores, used 5.2, and sent late by over 100 ms at its p99, so the times are high for both.
Every note was acknowledged, with no violation. Each figure is the median of the p99s in a fifth of the run, in ms:

| | 1 | 2 | 3 | 4 | 5 | largest store, MiB | most memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `c89f872` | 277 | 323 | 630 | 2,501 | 1,691 | 3,955 | 1,039 |
| `1e749ef` | 200 | 267 | 435 | 504 | 761 | 3,422 | 902 |

So on 2 cores an old node is faster than it was, and still slower than a new one. The goal of 20% is not met there.
In a traced run of 70 s at `0395eda`, no node waited for a checkpoint, and the one that we read had no turn over 19 ms. Its slowest syncs, of up to 68 ms,
came around checkpoints, which the five stores write to one disk. Whether those set the tail was not tested.

## What it costs

- A body takes a second lookup. For a backlog of single notes in the page cache, a scan costs 1.6 µs a note and not 0.8, and a lookup 4.0 and not 2.6.
- The deepest mailbox is now sampled, since filing no longer knows a mailbox's size.
- Values that format 1 stored stay where they are. Only new ones become bodies.

## What did not help

Each ran beside the others in `BenchmarkAgeing` (quiet). The old store's loop took 93 µs without them.

| tried | µs |
| --- | --- |
| A cache of 144 MiB, not 48 | 94 |
| One index block for a table | 93 |
| Blocks of 8 KiB, as they had been and are again. The others had 4. | 89 |
| Compacting level 0 sooner | 96 |
| Without ending a file at each of the protocol's tables, which was then taken out | 95 |

So a lookup's cost is not its read. It is spread over Pebble's iterators, filters, indexes and cache, and all of them miss the processor's cache.
In a store of 2 GB, looking up a mailbox took 17 µs, a chain that is mostly absent 6, and the start of a scan 60. Pebble's own `Get` took 15 to 16 for both lookups.
The only large gains are to make fewer lookups, and to make them elsewhere.

Pebble's own value separation was not built. By its source, it leaves an ingested file's values in place whenever the level below has separated ones,
and rewrites them all once a file refers to too many blobs, as random addresses soon do.

## What is left

- With fewer than four cores nothing is read ahead, so polls and collections still read on the loop. With more, a scan's blocks are only brought into Pebble's cache.
- A shard that has filed 31 GiB since the node started is past its bound, and admission reads again there.
- Sweeps, repair, and a desk's drain of its backlog read on the loop.

**A loop for each group of shards** was not built. An operator can already run several nodes on one machine, which is that with forwarding between them.
Inside one process, each loop would need a Core and a layer of its own. An `Append` and its `Held` span shards, so either they are split by group, at a signature
for each, or a stage after the loops joins them. The rounds must be joined as well, for one fsync and one write counter. Outputs and the fold would cross between loops as mail.
