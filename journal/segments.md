# Segments: where a note waits

## The problem

A note for an absent wallet got three keys in the ordered map, and a copy of itself in the layer. At 60,000 notes a second the store and the
mailboxes were 19% of a node's CPU, and the layers were most of its heap. Checkpoints wrote all those notes in bursts. Every poll and collection
then looked for random keys in Pebble, which slows as it grows ([loop.md](loop.md)). A throwaway prototype, with one file and a hash table,
filed a note for 0.9 µs against 18, and read a mailbox for 3.6 against 97. It had no compaction, no lookup by lane, and no bound on its memory.

Unless a figure says "quiet", it is from a 32-core machine at a load of 40 to 80. CPU times and shares of a profile are steady there, and tails are not.

## Options

Only the last was built. The others were weighed on paper.

| option | why not |
| --- | --- |
| The log's own files are the segments, so that a note is written once. | In a peak's log 63% of the bytes are notes, and a fifth of those wait. So each file is seven eighths garbage within a second, and must be read back and copied anyway. A file that stays cannot be overwritten, which is what makes the log's syncs cheap. |
| As the prototype: a table of wallets, and each note points to the one before. | Its memory does not grow with the notes. But a backlog is read forwards, repair reads by lane, and cleaning a segment breaks the pointers. The table is dirty all over, so each snapshot writes all of it. |
| Only move the bodies out, and keep the three keys. | The smallest change, but the lookups stay, and they are the ageing. |
| Index every waiting note in memory. | 30 million take over 1 GiB, and addresses are free. |
| **An index with a cap, that spills to the old keys** | Kept. Formats 1 and 2 are then just a store whose runs have all spilled, so there is nothing to convert. |

## The design

**A run's arrival number is its address:** a block, and one of its 512 slots. The index holds only that number. So a block can move from memory
to a segment, and from there to another, without a change to any index, in memory or on disk. Each block's record has one bit for each run that is still held.
That made removal exact: a crash used to bring back consumed runs, to be swept again.

**Segments take no part in rounds.** A goroutine appends blocks and syncs them, ten times a second. Only after that does a round point to a block, and delete its
records from the log. A segment is removed only after the round that lets go of it. So the log's format did not change, a round still takes one fsync,
and whatever a crash leaves in a segment is garbage that nothing points to.

**The store knows only files, records and checksums.** The index, filing, spilling and cleaning are in `protocol/mailbox`, so the simulator runs them.
Its segments hold 4 KiB. Of its operators, some never spill, some often and some always.

**The index** is three arrays for each shard, without pointers: 34 bytes for a run and 58 for a mailbox. Its hash is `maphash` with a seed drawn at the start.
It spills one whole shard at a time, so a checkpoint's new keys are close together. A start rebuilds it from a list for each block, and those lists count against the same cap.

**A note is written once if it is consumed in time, and twice if it waits.** Cleaning may copy it again. A block whose owners are at work waits for them for up to 10 s,
or until fresh blocks take a twelfth of the memory. A slow disk makes desks late, and filing their notes would halve what it can take.

History stays where it was: in Pebble's bodies, in the order of the checkpoints. No segment holds any.

## What each step gained

| commit | change | gain by itself |
| --- | --- | --- |
| `98f626c` | Segments and the index | `peak.json` at 60,000 opaque notes a second, quiet, one run each: store and mailboxes 19.3% of the CPU to 16.5%. Checkpoints 2.3% to 0.9%, compactions 1.6% to under 0.5%, and the segments' writer takes 0.8%. Live heap 227 to 167 MB. The worst window was 277 and 226 ms, which one run cannot tell apart. |
| `5957275` | A start replays the log into a frozen layer, with direct reads, and checkpoints later. A log file is 128 MiB, not 256. | Not timed by itself. The start no longer writes tables, and reads half as much. |
| `7c7df69` | The index is rebuilt 128 runs of a shard at a time. | A start with 1.5 million notes: 2.7 to 2.2 s, one run each. |
| `5f1fae9` | A record has a head with the ids, and a check reads only that. | `hot-desk.json`, opaque, quiet: reading for checks had been 0.44 µs a note on every replica. The drain went from 256,000 to 296,000 a second, with other changes between the two runs. The others' worst window was still 76 ms. |
| `ba2ba12` | Spent ids merge 8,192 at a time, and a segment's pages are freed 2 MiB at a time. | In that drain a merge had held the loop for up to 23 ms, and a removal a core for up to 29. Not timed afterwards. |

The first three together, in `peak.json` at 60,000 opaque notes a second for 25 s. The machine was quiet, and each build ran once, in turn:

| | ack p50, ms | p99 | worst window | longest stall | store and mailboxes, of the CPU | largest store, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `a3bb747` | 17.9 | 182 | 229 | 258 | 22.1% | 811 |
| `50ffc24` | 13.1 | 61 | 68 | 115 | 18.0% | 556 |

`BenchmarkAgeing` with `-age 2300000`, which is about as many notes as `long-run.json` leaves waiting. The two ran side by side. Figures are for one payment:

| | `a3bb747`, new store | old store | `50ffc24`, new store | old store |
| --- | --- | --- | --- | --- |
| the loop's CPU, µs | 18.5 | 59 | 17.5 | 39 |
| of that, lookups in the map | | 24 | | 12 |
| all CPU, µs | 40 | 91 | 41 | 58 |
| bytes written | 1,580 | 3,480 | 1,910 | 2,780 |

So two thirds of the ageing in CPU is gone, and not all of it. That benchmark's one operator serves five times a node's share of the polls.

`go test ./internal/protocol/mailbox -run xx -bench Waiting -benchtime 1x -waiting 30000000` fills a store on tmpfs, with notes spread evenly over 2 million wallets.
Times are of the clock, and so too high:

| waiting notes | add, µs | usage, µs | read a mailbox, µs | a lane's run, µs | start |
| --- | --- | --- | --- | --- | --- |
| 1.5 million, hardly any spilled | 3.1 | 1.2 | 9 | 4.4 | 2.2 s |
| 30 million, nine tenths spilled | 10.5 | 43 | 420, for 15 notes | 6.7 | 6.1 s, with 2.6 s of CPU |

## Wrong guesses

- We expected the first step to halve the store's share at the peak. It took a seventh. Four fifths of the notes never were filed, and the log's copy and syncs, at 4%, are as they were.
- We took the index for free. An add misses the cache about six times, and costs 0.5 µs on average at the peak. That is also nearly all of a start's time.
- The cap began as an eighth of the memory. That was full at 1.5 million notes, because so many wallets have just one.
- The largest reader of segments at the peak was the status report. It counted the distinct ids of the fullest mailboxes every 800 ms, for 12 ms. It now stops at 1,024 runs.

## What is left

- **Some reads are still on the loop.** A fetch waits until its blocks are in the page cache, and repair and sweeps ask for them ahead. A transition's check and a bounce do not, so
  there a block that is not cached holds the loop for one read. No test has a store larger than memory.
- **Wallets' chains are still random keys in Pebble,** at 12 to 30 µs a lookup. They are most of the ageing that remains.
- A run that has spilled costs about what every run used to.
- A payment's bytes are written three times: as an output, which is 17% of the log, as a fresh run, and in a segment.
- `disk-bound.json` ran only once, with a load process that was starved of CPU, and when blocks waited 5 s. The log was 61% of the bytes written, and segments 32%.

Spilling and the lists of contents have since given way to [the catalog](catalog.md).
