# Slow disks: writing a note once

## The problem

`disk-bound.json` offers 40,000 notes a second for 7 s to five disks of 8 MiB/s. Senders give up after 30 s, and a fifth of their notes were never acknowledged.
The rate began near the disk's limit, and fell by half. Desks consumed seconds late, and nobody knew why.

All figures are from four cores of a busy 32-core machine, with opaque notes unless stated. **The modelled disk gave only 5 to 7.4 MB/s there, of its 8.4.**
It sleeps for each 64 KiB and then syncs the real disk, so it loses all that either overruns. An earlier, quieter run got 8.2. So trust the bytes more than the rates.

## The roofline

About 340,000 notes must be saved in 37 s, which leaves 910 bytes of the disk for each. An opaque note has 480 bytes on average, and 560 as a run.
A quarter are payments, which are also written as their transition's outputs: 140 more. History takes about 120 in the log, and as much again in the tables.
That is 940 with no note written twice. So the goal needs some work put off until the burst is over. A sealed payout passes a teller, and so is two larger notes: that burst cannot fit at all.

## Where the bytes and the time went

A build counted each write by its file and its table, and timed each note. From the burst's 10th second to its 30th, in KB/s:

| | notes in the log | outputs | spent ids | transitions | segments | tables |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 2,600 | 810 | 300 | 210 | 2,430 | 390 |
| Rounds write to segments | 230 | 970 | 440 | 320 | 4,070 | 400 |
| And desks stay loaded | 140 | 780 | under 10 | 340 | 4,000 | 560 |

**A desk is late because it consumes in the same queue in which it pays.** A note was served 3 to 4 s after it came. It then waited 1.7 s for room in its writer's pipeline, and 4 s for that transition to commit.
In the burst every desk has a backlog of payments, and at least two transitions in flight. Sixty desks so hold about 4 MB, and transitions get about 1 MB/s of the disk. A fetch took only 0.4 s in the node, but a desk made one about every 1.5 s.
That is a queue, and not a fault. But it adds up to the 10 s for which a block waits for its owners. So desks' notes were filed too, which slowed the disk, and so made desks later still.

## Options

| option | why not |
| --- | --- |
| Wait longer before filing. | It is bounded by memory, and by the checkpoint, which then copies the notes into the tables. It would fit only this burst. |
| The log's files become segments. | They are written past the page cache, are overwritten to keep syncs cheap, and have another format. |
| Every round writes its notes to a segment. | [A second sync](catalog.md#writing-each-byte-once) doubles a fast disk's wait. |
| **A round does that only while the disk is bound.** | Kept |

**Bound** means that bytes, and not syncs, take 60% of the time of a disk that is under 64 MiB/s. The syncer fits a line to the last second's syncs to tell. A mere limit on a sync's time
would also catch a disk that is slow to sync, and give it twice the syncs.

The block's record has its place from its first round, so a start needs no new format. Its runs stay in memory as before. Cleaning waits while the disk is bound, since it would be the second copy after all.
That ends on a low disk, or once the garbage is an eighth of the free space. In the simulator, every other operator is bound for every other second.

**Spent ids.** A chain is unloaded after a second without work, and a desk's turn came every few seconds. Each unloading merged some hundred ids into pages all over the last 20 s, at 70 to 150 bytes an id. A desk now stays loaded while the disk is bound.

## Results

Three runs each, in turn, of `facd6039` with and without rounds that write to segments:

| | acknowledged | saved a second | best 5 s | worst 5 s | longest stall |
| --- | --- | --- | --- | --- | --- |
| Without | 82, 81, 83% | 5,950 to 6,090 | 9,320 to 9,650 | 2,390, 3,870, 4,240 | 8.5 to 11.2 s |
| With | 89, 86, 89% | 6,600 to 6,980 | 9,310 to 9,660 | 4,470, 2,540, 4,870 | 7.2 to 8.1 s |
| With, sealed, one run | 65% | 4,310 | 6,250 | 2,020 | 10.2 s |

Keeping desks loaded ran once, on a busier machine: 86% against 80% just before it. **Both goals are missed.** In the traced runs the worst 5 s now come at the end, when senders give up.

A run on disks of 3 MiB/s killed two nodes in turn, and then all five, each without its unsynced writes. It had no violation.

## What is left

- A payment is still written twice: as an output in the log, and as a run. That is a seventh of the bytes. The run could point to the output only if both shards are on one node.
- A transition is written to the log and to the tables.
- The notes that wait are copied once the disk has time, to free the garbage around them.
