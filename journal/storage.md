# Storage: a log and a write-back layer in front of Pebble

## Problem

The protocol loop needs an ordered map whose writes become durable in atomic rounds, up to 1,000 a second, on two cores
that also run the rest of the node. Most notes are deleted about 100 ms after they arrive. An LSM tree pays for each of
them several times: the insert, the tombstone, the flush, and every scan that steps over the tombstone.

## Options

- **Plain Pebble** (commit `5e21682`; benchmark it at `d82eea2`): an indexed batch per round and Pebble's own WAL.
- **Write-back** (commit `dc43407`, kept): rounds go to our own log and to a B-tree in memory. At 64 MiB of tree, 128 MiB
  of log or 10 s, the tree is frozen, written as table files and ingested by Pebble. A key that is inserted and deleted
  in between never reaches Pebble.

## Measurements

`go run ./internal/store/storebench -traffic peak|flat|backlog` (as of e5b2282), five processes at once on one ext4 virtual disk, each
pinned to 2 cores. Ranges cover the five. Other work ran on the machine (load 1 to 23 on 32 cores; lighter during plain
Pebble's runs), so tails are noisy. CPU includes the traffic generator. "Loop" is the time to build and seal one round.

| Traffic | Store | notes/s | CPU µs/note | Sync p50/p99/max, ms | Loop p99/max, ms | RSS MB | Written B/note |
|---|---|---|---|---|---|---|---|
| peak: 40,000/s for 30 s | plain | 33,900–36,800 | 38–41 | 0/5–7/28 | 143–158/271 | 125 | 2,480–2,680 |
| | write-back | 40,000 | 15–17 | 0.5/8–9/42 | 6–10/71 | 135 | 1,480–1,570 |
| flat: 400,000/s for 30 s | plain | 111,000–119,000 | 10–11 | 6/30–33/53 | 100–110/212 | 180 | 1,860–1,910 |
| | write-back | 238,000–274,000 | 3.2–3.4 | 13–15/36–39/71 | 19–26/45 | 206 | 980–990 |
| backlog: fill 3 million | plain | 59,000–67,000 | 18–21 | 0/13–14/50 | 36–42/70 | 108 | 1,570 |
| | write-back | 118,000–127,000 | 13–14 | 4/17–20/58 | 16–19/77 | 404 | 1,760 |
| backlog: drain | plain | 34,000–38,000 | 31–32 | 0/8–10/38 | 64–93/154 | 108 | 350 |
| | write-back | 72,000–75,000 | 17–18 | 0.8/12–14/55 | 28–30/85 | 446 | 210 |

- Plain Pebble starts its sync inside `Seal`, so its Sync column is only the wait left after the previous round.
- Flat traffic misses its target. Five stores wrote 1.3 GB/s between them, and syncs take longer than the loop. An earlier
  run, with a 192 MiB log limit, reached 356,000–374,000 notes/s; the limit and the machine's load were not separated.
- Peak gets dearer as the tables grow: over 200 s (2 GB) it cost 22 µs and 2,400 B a note, with a loop p99 of 33 ms and
  a worst round of 322 ms, while other loads shared the disk. Nothing longer was run.
- 35 s after the drain, plain Pebble still held 605 MB of 2.2 GB; write-back held under 1 MB.
- Reopening took 0.6–1.0 s after peak and 1.1–2.7 s after flat (plain: 0.2–0.6 s). With a 192 MiB log limit it took
  1.5–2.9 s after peak, which is why the limit is 128 MiB.
- An idle store, 25 s after 200 writes: 18 MB of RSS, 152 kB of disk, no log.

Write-back wins on CPU and on loop stalls, which bound the acknowledgment tail. It pays in memory and restart time.

## Smaller choices

| Choice | Evidence |
|---|---|
| Direct I/O for the log | We expected it to save CPU, and it barely does: 16–17 against 17–19 µs at peak over 60 s, and nothing on flat. It stays because it wrote 1,430 against 1,890 B a note and had a sync p99 of 10 against 14 ms (consecutive runs, the buffered one under more load). |
| No value separation | Side by side for 200 s of peak: 21.5 against 22.3 µs and 10% fewer bytes. Too little for an experimental Pebble feature whose files the scrub would also have to read. |
| Values are copied | A kept sub-slice pins its network frame, so the memory limit would mean nothing. Copying was 9% of the CPU at peak. |
| Own framing | Direct I/O needs whole blocks, and padding keeps a torn write away from earlier rounds. Reused files hold old notes, so headers carry a secret salt that a note cannot forge. |
| Reads use kept iterators | Pebble's `Get` does not ask for the bottom level's Bloom filters. |
| A frozen layer cools for 300 ms | Otherwise every note in flight at the freeze reaches Pebble: by arithmetic, about 40% of flat traffic. See `frozenLayer` for why it is safe. |

## What went wrong

- We expected Pebble to free a drained backlog by itself. It left about 480 MB, since it compacts under write pressure and
  skips tombstone files that are much smaller than what they delete. `reclaim.go` now compacts ranges that are a quarter garbage.
- The crash test found that Pebble creates the marker naming a new manifest before it syncs the directory. A power cut
  that keeps only the marker leaves the store unopenable. `orderedFS` syncs in between.

## Limits

Damage to the very last round looks like a torn write. A lost last log file, or a damaged end of Pebble's manifest when
no log is left, also leaves an older prefix of rounds. The store cannot see these; the node's write counter must.

## Later limits

The limits above are those of `dc43407`. They are now 96 MiB of tree and 256 MiB of log, with 1 s of cooling, because fewer
checkpoints settled more notes a second ([speed.md](speed.md)). That gives up the shorter restart for which 128 MiB was chosen.

## A layer without pointers

The layer was a B-tree with an allocation for each write (`44706c8`). At the peak its searches took 7% of a node's CPU, nearly all in
cache misses, and its entries were a third of the objects that each collection marked. It is now a hash index over chunks of
bytes, with keys sorted only in the groups that are scanned (`0cc122c`). The ack p99 at the peak fell from about 180 to 113 ms.
We expected the index to be three times as cheap. It is about a third cheaper, because it misses the cache as well.

The price is that a cancelled entry keeps its place until the layer is written out, and a scan steps over it.

## An old store

Large values are now kept apart from their keys after all, and filing a note reads nothing: see [loop.md](loop.md).

Notes that wait have since left the map altogether, and the limits are now 64 MiB of layer and 128 MiB of log: see [segments.md](segments.md).
