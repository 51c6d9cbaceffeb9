# Earlier runs

These were the published figures up to `e5b2282`, against the targets of that time. [docs/performance.md](../docs/performance.md) has the current ones.
The machine was the same: 32 virtual cores shared with other tenants, and five nodes of 2 cores on one disk.

**Throughput is 2.7 to 3.0 times NATS's, against a target of 3. The ack latency targets are missed.** Apart from the baseline's, every run in the
tables acknowledged every note, with no violation. A dash is a run of the baseline that was stopped after 150 s, or left notes unacknowledged.

Unless they name another, the next four sections are of commit `3988a49`, run in turn with the tag `baseline`. Times are in ms. Other tenants took CPU: the cores
waited 93, 8 and 6 s for the host in the three rounds, and 42, 17 and 78 s in the baseline's.

## Peak: 40,000 sealed notes/s

| `peak.json` | target | run 1 | run 2 | run 3 | | baseline |
| --- | --- | --- | --- | --- | --- | --- |
| ack p50 | | 25 | 15 | 14 | | –, 149, 165 |
| ack p99 | 15 | 117 | 70 | 63 | **missed** | –, 528, 746 |
| settle p99 | 1,000 | 474 | 302 | 268 | met | –, 2,066, 2,507 |
| root lag p99 | 500 | 215 | 158 | 139 | met | –, 983, 1,087 |
| largest node, MiB | 1,024 | 745 | 751 | 741 | met | –, 1,061, 1,117 |
| CPU of all nodes, µs a note | | 184 | 194 | 191 | | –, 216, 216 |

The nodes use three quarters of their cores, with a flat profile. Every 3 s the garbage collector marks for about 60 ms, and the
queue that builds meanwhile is the p99. With no collector and no disk it was still 20 ms. [The journal](speed.md) has what was tried.

## Two operators lost

| `peak-two-lost.json` | target | run 1 | run 2 | run 3 | | baseline |
| --- | --- | --- | --- | --- | --- | --- |
| ack p50, p99 | | 28, 132 | 24, 219 | 21, 115 | | 360 and 10,359, –, – |
| ack p99 of the worst 5 s | 50 | 167 | 327 | 176 | **missed** | 14,868, –, – |
| longest stall | 250 | 331 | 445 | 393 | **missed** | 27,805, –, – |
| settle p99 | 1,500 | 512 | 742 | 477 | met | 28,182, –, – |

With only three operators, each acknowledgment waits for all of them, and so for any one's collector. The worst seconds are those of the kill,
and of the return, when the same three also serve the catch-up. This is run 3:

![Ack latency for each second, while one operator is killed and another frozen](../docs/img/two-lost.svg)

**On separate machines** (`e38de87`): an 8-core virtual machine for each operator and three for the load, joined by tunnels with a round trip of 2 to 3 ms.

| cores a node | ack p99 | worst 5 s | longest stall | settle p99 |
| --- | --- | --- | --- | --- |
| 2, three runs | 130, 164, 171 | 203, 214, 212 | 226, 245, 353 | 534, 641, 648 |
| 8, one run | 76 | 90 | 112 | 362 |

An earlier attempt there collapsed, probably because another network's nodes were still running on the machines.

## Against brokers

Messages of 512 bytes settled a second, run in turn. [peers/README.md](../peers/README.md) has the driver, which ran as
`taskset -c 10-31 driver -retry 20s -consumers memory` with the flags below. Every peer run was verified.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| noterelay, `versus.json` | 297,050 | 284,211 | 313,339 |
| NATS, `-window 65536 -publish fast` | 99,996 | 94,698 | 92,982 |
| NATS, `-window 32768 -publish atomic` | 100,832 | 106,271 | 102,970 |
| noterelay over the fastest (target 3) | **2.95** | **2.67** | 3.04 |
| the baseline | 129,846 | 113,992 | 155,312 |

The nodes use 23 to 25 µs of CPU a note, against NATS's 75 to 87. Their cores and the shared disk are each busy about two thirds of the time:
a node admits notes only as fast as its slowest peer takes them, and a longer queue slows the desks instead.
NATS without batches, and etcd, were slower than either mode when they last ran beside them: 73,000 and 74,000 against 87,000.

## A backlog

| `hot-desk.json`: 3 million notes | target | run 1 | run 2 | run 3 | | baseline |
| --- | --- | --- | --- | --- | --- | --- |
| drain, notes/s | 100,000 | 107,125 | 112,075 | 104,749 | met | 67k, 69k, 65k |
| first note | 1,000 | 214 | 153 | 162 | met | 402, 267, 626 |
| ack p99 of the worst 5 s | 50 | 130 | 135 | 179 | **missed** | 375, 480, 522 |
| largest node, MiB | 1,024 | 945 | 947 | 935 | met | 1,077, 1,093, 1,225 |

Opening 100,000 notes a second takes the desk about 10 cores, in the same process as all the other clients. With opaque notes the nodes
drain about 200,000 a second, and the worst 5 s is no better: a transition of 8,192 notes holds each node's loop for tens of ms.

Ten times the backlog, in turn with it, at `7ba6ae7`. Operator 2 was killed at 1 s, to time its restart, and all five nodes shared one disk.
The baseline ran once, on a busier host.

| | `hot-desk.json` | `hot-desk-10x.json` | target: within 25% | baseline, 10x |
| --- | --- | --- | --- | --- |
| largest node, MiB | 1,013, 939, 962 | 890, 889, 883 | met | 1,106 |
| restart, from starting to voting | 1,276, 731, 1,134 | 1,132, 864, 628 | met | 562 |
| drain, notes/s | 103k, 91k, 94k | 127k, 134k, 131k | met: it is faster | 78k |
| ack p99 of the worst 5 s | 147, 209, 261 | 573, 696, 630 | | 1,659 |
| largest disk at the end, MiB | 1,902, 2,056, 2,070 | 4,047, 3,760, 3,988 | | 3,904 |

The larger run's disk peaks at about 11,000 MiB. Its end is 107 to 115 bytes for each of the 36.8 million consumed notes, which **misses** the target
of 100. That counts the whole data folder, with its logs and the 1.6 million notes that still wait for wallets.

## Other traffic

Commit `7ba6ae7`, with the `--duration` shown, which for most is shorter than the file's. Each ran once, and `rolling-restart` twice. Times are in ms.

| workload | s | notes/s | ack p50 | ack p99 | worst 5 s | stall | settle p99 | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `idle` | 10 | 20 | 4.1 | 7.1 | 7 | 9 | 97 | 70 |
| `large-notes` | 12 | 20,000 | 11 | 41 | 47 | 77 | 240 | 691 |
| `many-connections` | 12 | 10,000 | 10 | 56 | 65 | 110 | 254 | 546 |
| `desk-to-desk` | 12 | 40,000 | 20 | 64 | 70 | 84 | 267 | 691 |
| `moving-hot-desk` | 18 | 40,000 | 13 | 74 | 89 | 179 | 296 | 718 |
| `wide-area` | 12 | 20,000 | 52 | 90 | 93 | 109 | 566 | 581 |
| `payroll` | 40 | 20,000, then 2,000 | 21 | 90 | 159 | 343 | 349 | 807 |
| `stalled-reader` | 15 | 40,000 | 18 | 103 | 109 | 200 | 577 | 731 |
| `slow-disk` | 22 | 40,000 | 18 | 138 | 192 | 686 | 587 | 760 |
| `rolling-restart` | 40 | 40,000 | 19, 31 | 617, 177 | 1,135, 244 | 1,442, 340 | 1,689, 664 | 785, 793 |
| `bursts` | 30 | up to 80,000 | 82 | 5,947 | 6,969 | 8,064 | 9,312 | 836 |

`bursts` queues for seconds, most likely in the load process, which seals and opens for every client: with opaque notes its p99 was 69 ms.

`many-connections` needs nearly all of a limit of 20,000 open files. With too few cores its load process runs out of them, its desks stop, and the checker
reports a stall. That is the likely cause of **one violation** on a busy host at `e324ae1`, whose kind was not recorded.

**The last minute of a long run is slower than its first.** `long-run.json` is 20 minutes at 20,000 notes/s, since five nodes at the peak
would not fit the disk. In one run (`ebf0fed`, 14 cores for the load, on a busy machine) the typical p50 rose from 9 to 15 ms, and the p99
from 38 to 178. By then each node held 7 GB, mostly for wallets that never came, and lookups and compaction took over a fifth of its CPU.

## Commands

Wall time of the whole command, on a machine that was busy with other work. `bench --dir` left the network, after 30 s of
`peak.json` at 10,000 notes/s over 200 connections, and `dev up` started it again. Each `audit` and `receive` had an empty `--state`.

| command | three runs, ms |
| --- | --- |
| `send` | 43, 35, 37 |
| `root` | 24, 24, 24 |
| `audit` of 52,000 transitions in 60 partitions | 386, 480, 288 |
| `receive` by a desk with only its key, and a chain of 2,700 transitions | 167, 133, 123 |
