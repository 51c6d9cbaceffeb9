# The catalog: notes that wait by the million

## The problem

Tellers leave an advice in a wallet's mailbox for each payment, and the wallet clears them about 16 at a time. So tens of millions wait.
Past 3 million the index [spilled](segments.md) to three Pebble keys a note. In `many-waiting.json` on one operator, a note cost 71 µs with 12 million waiting, against 45 with none.

| of a 40 s profile | none waiting | 12 million |
| --- | --- | --- |
| the loop | 10.1 s | 24.2 s |
| fetches, nearly all in Pebble's seeks and in reading each block's table again | 0.5 s | 12.6 s |
| compactions | under 0.3 s | 7.4 s |

All figures are single runs on four cores of a busy 32-core machine, two for the node and two for the load.

## The roofline

- **A write** must sort about 20 bytes of index for each note. At 30 to 50 ns a row and level, that is under 1 µs.
- **Finding a mailbox** takes one read for each sorted file. **A note** takes one more, since each lies in another block. From the page cache a read should take 1 to 2 µs.
- **Consuming** needs no note at all, if the index can vouch for the ids.
- **A start** need read only what is not sorted yet.

So a poll of 25 notes cannot cost what an empty one does. With 50 million waiting, that workload's polls read two notes for each that it writes.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| A larger index in memory | A start reads all of it, and addresses are free. |
| Sort the notes themselves by mailbox. | Each level copies 300 bytes a note in place of 20, and a wallet's eight notes would still lie in about five files. |
| Pages of the index as values in Pebble | A lookup stays at 10 to 30 µs, and each byte goes through the log, a table and compactions. |
| Sorted files for each shard | One deep mailbox would slow every wallet in its shard. |
| Fetch only the newest notes. | After a repair or a catch-up, arrival is by lane and not by time, so a wallet could be shown an old balance. A filter by the ids' time would be safe, but needs the clients. |
| **A few sorted files for the node, with no deletions in them** | Kept |

## The design

A **sheet** has two rows for each run: one under a keyed hash of its mailbox, and one under its lane. It is made of ordinary blocks in segments of its own,
so checksums, the scrub, crash safety and the simulator's disk were there already. Nothing points to a sheet until it is whole and durable.

**A block's bits are the only record of what is held.** A row whose bit is clear is dead. So consuming writes no tombstone, and cleaning a segment changes no sheet. A sheet that is half dead is written again.

**Merges run on the loop,** in short steps. They then see exact bits, need no locks, and run in the simulator. A deep mailbox has a tally in each sheet, so counting it reads nothing.

**A row has a keyed 64-bit digest of the run's mailbox, position and ids.** A wallet's transition is checked against that, without reading a note. A false match needs the node's secret, or one chance in 2^64 for each row.

**Nothing is converted.** Runs to which formats 1 to 3 gave keys stay under them until they are consumed. Those in format 3's index are read from their blocks once, and flushed.

Three caches make a note one read: blocks' tables at a byte or two a record, blocks' records 32 together, and a Bloom filter for each small sheet.

## Results

| | before | after |
| --- | --- | --- |
| `BenchmarkWaiting`: the loop's time for an add, with filing | 3.1 µs at 1.5 million, and 10.5 at 30 million, [earlier](segments.md) | 2.2 µs at 6 million, merges included |
| From a kill until the node votes, with 50 million | Not run; the mailboxes alone took 6.1 s with 30 million. | 0.3 to 0.9 s in four starts, and 0.4 to 1.0 s with no backlog |
| Resident memory with 50 million | | 914 MiB, and 925 with no backlog |

The load process cannot offer the workload's 25,000 notes a second from two cores, so these have a lower rate, with polls in proportion. The last two have payloads of 64 bytes.

| waiting | rate | build | µs a note | the loop's share of a core | ack p99, ms | the load's own lag, ms |
| --- | --- | --- | --- | --- | --- | --- |
| none | 12,500 | before | 77 | | 111 | 25 |
| 12 million | 12,500 | before, with tests on the same cores | 105 | | 2,753 | 2,338 |
| none | 12,500 | `da935411` | 81 | 0.23 | 327 | 109 |
| 12 million | 12,500 | `da935411` | 85 | 0.43 | 207 | 59 |
| none | 8,000 | with the trial of more credit, below | 122 | 0.27 | 70 | 11 |
| 50 million | 8,000 | the same | 104 | 0.38 | 847 | 248 |

**The CPU a note flatters.** A node that is called in larger bursts makes fewer rounds, and that hides the added work. The loop's share shows it: with 50 million, reading the mailboxes took 28% of the node's CPU, and adding notes what it does with none.
**The p99 is not shown to be flat.** The load process was near the limit of its cores, and more so with a backlog to remember and 25 notes in each poll. It needs a quiet machine and more cores for the load.

`BenchmarkAdvices`, with 800,000 waiting, follows a note through its life: 3.6 µs of the loop to add it, 7.0 to read and clear it, and 14 µs of CPU in all.
Cleaning a segment at half garbage while its notes still go, in place of a third, took the bytes written from 995 to 876 a note. The segments then held 1.49 times what waits, against 1.45.
Wallets' advices always still go, only slowly, and there room matters more than writes. So that now holds only for a segment that loses a 256th in 2 s, which was not timed again.

## At full size

`many-waiting.json` at `facd6039`, cut to 30 s, on a quiet machine with 2 cores a node. Three runs each, in turn, with no violation:

| waiting | µs a note, of all five nodes | ack p99, ms | polls' p99, ms | largest node, MiB |
| --- | --- | --- | --- | --- |
| none | 203, 198, 195 | 25.0, 23.5, 23.3 | 29 to 32 | 937 to 941 |
| 12 million | 225, 217, 223 | 26.1, 25.4, 25.9 | 39 to 44 | 937 to 1,035 |

So the p99 is within 20%, and the CPU is 13% higher, which misses 10%.

A profile of one operator with 6 million waiting shows where that goes. Reading the polls' notes took 6% of the node, at about 7 µs each. Finding their mailboxes took 4%, at 40 µs each. Merges took 4%, and those most likely were left over from the fill.
Half of a note's read is its one system call. Only sorting the notes themselves by mailbox could save much more, so nothing was changed.

The page cache was not confined. In its place, that run was repeated with the cache of all segments and sheets emptied every 8 s. A note then cost 110 µs against 96, and the ack p99 was 141 ms against 156, which was mostly the load's own.

## Wrong guesses

- A cached read was to take 1 to 2 µs. It took 4 in a tight loop, and a whole note took 10 in a running node, nearly all of it cache misses. Finding a mailbox among five sheets took about 80.
- A merge first asked a map of blocks about each row, which was 6.6 of its 9.1 s. It now asks only if an eighth of the sheet is dead, and for 64 rows at once.
- Merges first had 16 rows of credit for each run, with a cap. A fill of 50 million left 136 sheets. A trial with 48, credit that carried over and no cap left five, and gave the figures for 50 million above.
  What is kept instead lengthens the steps only while there are over seven sheets, so usual steps stay as they were. `TestMergesKeepUpWithAFloodOfRuns` guards that, but it has not run with 50 million.
  The trial also drew every simulated schedule anew, and `TestPeersThatAreAllSlowAreSentEverything` then failed. Without the trial, its load fetches pages on 4 of 30 other schedules. That is open.
- Dead rows seemed harmless. But a shard that moves away and back gets its positions again, and a merge that took a lane's rows sheet by sheet wrote them out of order. Reading the code found that, and no seed had.

## Writing each byte once

On a fast disk, a note that waits is written to the log and then to a segment. To skip the log, a round would have to sync the segment too. A trial wrote 48 KiB to a log, against 32 to it and 16 to a growing file at the same time.
In three runs the median sync went from 0.15 to 0.18 ms to 0.35, and the p99 from about 3 ms to 4.7 to 5.8. Every acknowledgment would pay that, to save at most the third of the bytes that segments took in `disk-bound.json`.
So it is done [only on a slow disk](slow-disks.md).

## An ageing store, measured again

`ageing.json` was cut to one operator, 6,000 wallets, 1,500 notes a second and a window of 18 s, for four minutes. Wallets still paid from their own chains.
The tables grew for two minutes, and then stayed between 134 and 206 MiB. Of the 89 MiB that were live at the end, 82 were transitions. Passes took 6 s of the loop's 57. The p99 was the load's own, from 0.3 to 3.4 s with no upward trend.
Nothing that [still grows](tiers.md#the-exact-state) was changed.

The archive took 980 bytes a note there, with 3.3 notes to a transition. [Later work](ageing.md) counted those bytes.

## What is left

- The loop waits for the disk when a transition's check, a lane's page or a deep mailbox needs a page of a sheet that is not cached, or a block's record is not. Only a fetch's lookup and its notes never do, for their first half second.
- A fetch reads the whole mailbox, though a wallet mostly wants its newest note.
- A fetch loads the wallet's chain, so the next note that is filed for it brings on a sweep, which reads up to 16 notes again.
- The list of the fullest mailboxes can miss one with under 256 runs in each sheet.
