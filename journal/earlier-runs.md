# Earlier runs

[docs/performance.md](../docs/performance.md) has the current figures. This page has those that were published before: up to `e5b2282`,
[at `84f4629`](#at-84f4629), and [with many nodes](#many-nodes). Each is against the targets of its time.

Up to `e5b2282`, the machine had 32 virtual cores shared with other tenants, and five nodes of 2 cores on one disk.

**Throughput is 2.7 to 3.0 times NATS's, against a target of 3. The ack latency targets are missed.** Apart from the baseline's, every run in the
tables acknowledged every note, with no violation. A dash is a run of the baseline that was stopped after 150 s, or left notes unacknowledged.

Unless they name another, the next four sections are of commit `3988a49`, run in turn with [the baseline](baseline.md), commit `e3b260b`. Times are in ms. Other tenants took CPU: the cores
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

![Ack latency for each second, while one operator is killed and another frozen](img/two-lost.svg)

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

## At `84f4629`

**The network settles 3.0 to 3.3 times as many notes as NATS, against a target of 3.5. The targets for latency are missed.**

The next four sections are of commit `84f4629`, run three times in turn with the previous release, `e5b2282`. Each used its own load process.
The machine had 32 virtual AMD EPYC cores, shared with other tenants, and its memory was touched beforehand. Five nodes of 2 cores shared one disk,
with default settings, fsync, TLS and every check. Every run acknowledged every note, with no violation. Times are in ms.

```sh
go build -o nr ./cmd/noterelay
./nr bench workloads/peak.json --server-cpus 0-9 --client-cpus 10-31
```

### Peak: 40,000 sealed notes/s

| `peak.json` | target | three runs | | `e5b2282` |
| --- | --- | --- | --- | --- |
| ack p50 | | 21, 13, 14 | | 17, 14, 14 |
| ack p99 | 15 | 108, 78, 72 | **missed** | 84, 68, 66 |
| ack p99 of the best second | | 33, 20, 20 | | 29, 39, 37 |
| settle p99 | 1,000 | 482, 405, 348 | met | 401, 312, 291 |
| root lag p99 | 500 | 288, 208, 212 | met | 165, 154, 148 |
| largest node, MiB | 1,024 | 922, 904, 910 | met | 745, 744, 744 |
| CPU of all nodes, µs a note | 110 | 196, 199, 198 | **missed** | 192, 192, 191 |

Calm seconds are faster than in the previous release, but the whole run's p99 is slightly worse. The nodes use four fifths of their cores,
so a pause of the garbage collector, or of the host, leaves a queue that takes long to empty.

### Two operators lost

One operator is killed at the peak, and then another is frozen.

| `peak-two-lost.json` | target | three runs | | `e5b2282` |
| --- | --- | --- | --- | --- |
| ack p50 | | 20, 16, 17 | | 22, 20, 19 |
| ack p99 of the worst 5 s | 50 | 224, 106, 185 | **missed** | 179, 123, 240 |
| longest stall | 150 | 322, 172, 196 | **missed** | 224, 174, 317 |
| settle p99 | 500 | 585, 456, 710 | **missed** twice | 635, 398, 583 |

With only three operators, each acknowledgment waits for all of them. The worst seconds come when the other two return, and those three also serve their catch-up.

### Against brokers

Messages of 512 bytes settled a second. NATS 2.15.1 ran on the same cores, with fsync, as `driver -retry 20s -consumers memory`
and the flags below. [peers/README.md](../peers/README.md) has the driver. Every one of its runs was verified.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| noterelay, `versus.json` | 325,754 | 336,007 | 297,898 |
| NATS, `-window 65536 -publish fast` | 91,350 | 101,758 | 98,736 |
| NATS, `-window 32768 -publish atomic` | 107,782 | 97,736 | 94,564 |
| noterelay over the faster (target 3.5, **missed**) | 3.02 | 3.30 | 3.02 |
| `e5b2282` | 293,094 | 322,781 | 310,733 |

The nodes use 23 to 25 µs of CPU a note, against NATS's 73 to 85. This load keeps 65,536 notes waiting, so the nodes answer some requests with "busy".
Its ack p99 is 1.0 to 1.6 s, against 0.5 to 0.9 s at `e5b2282`.

### A backlog

A desk comes back to 3 million notes, while others send 20,000 a second. `e5b2282` did not run beside these.

| `hot-desk.json` | target | three runs | |
| --- | --- | --- | --- |
| drain, notes/s | 150,000 | 116,000, 109,000, 108,000 | **missed** |
| first note | 1,000 | 105, 80, 103 | met |
| ack p99 of the worst 5 s | 50 | 148, 143, 144 | **missed** |
| largest node, MiB | 1,024 | 1,103, 1,119, 1,124 | **missed** |

Opening 100,000 notes a second takes the desk about 10 cores. `GOMEMLIMIT`, or a container's limit, [bounds a node's memory](../docs/operators.md#memory-and-open-files).

### Overload

Commit `a085706`, three runs on the same kind of machine; only `overload.json` had pinned cores. Every note was acknowledged, with no violation, and no operator wrongly said "no majority".
[The journal](overload.md) has the details.

| workload | figure | three runs | |
| --- | --- | --- | --- |
| `overload.json` | ack p99 of the worst 5 s | 4.2, 3.4, 3.0 s | |
| | highest ack p99 of a second, from 20 s on | 44, 46, 58 ms | met |
| `pay-run.json` | ack p99 of the worst 5 s | 13.9, 13.1, 8.0 s | **missed** |
| `far-apart.json` | ack p99 of the worst 5 s | 9.7, 2.7, 2.2 s | **missed** |

### Beyond capacity

Commit `160dcd8`. Each node had 2 cores of a machine of its own, and eight machines made the load. Each point is one run of 10 s, with no violation.

| traffic | most saved a second | saved at the highest load | share of the best (target 80%) |
| --- | --- | --- | --- |
| `peak.json` | 58,000 | 34,000 of 225,000 | 59%, **missed** |
| `pay-run.json` | 33,000 | 33,000 of 125,000 | 100% |
| `versus.json` | 162,000 | 140,000 of 800,000 | 86% |

In 32 workloads from `bench draw`, at a quarter of their rate on 8 cores (`c4420e5`), every note was acknowledged and every network recovered.

### Thirty minutes, far apart

`endurance.json`, one run at `160dcd8`. Each operator had an 8-core machine, 20 to 90 ms from the others. **A network that has run for a while no longer holds this traffic's peak of 40,000 notes/s.**

| | target | result | |
| --- | --- | --- | --- |
| notes acknowledged | all | 97.1% of 19.6 million; the rest were refused or in doubt, in the second and third peaks | **missed** |
| a wiped operator votes again | 120 s | 54 s | met |
| usual latency after two operators were lost at a peak | within 10 s | after about 120 s | **missed** |
| ack p99 in the first and the last peak | within 20% | 0.9 to 5 s, and then over 1% timed out | **missed** |
| ack p99 at 4,000 to 15,000 notes/s, away from the peaks | | 77 to 190 ms | |

The limit is a node's one loop, which was busy all the time while the node used 3 of its 8 cores.
Plan for about half that peak when operators are this far apart: 20,000 notes/s had a p99 under 1 s in the twentieth minute.

`long-run.json` was not run on this release. When it last was, its p99 rose from 38 to 178 ms in 20 minutes.

## Many nodes

Machines were shared AMD EPYC virtual machines, with 4 cores for a node unless stated, and 8 for a load process. Their speed differed by up to a factor of 2.
Their network ran through tunnels in user space, which had a round trip of 3 to 4 ms and took over a core of each machine.
Each figure is one run, and a percentile is that of the worst load process. Neighbouring rates often swap places, so read them as rough.

Each load machine ran the command of [a running network](../workloads/README.md#a-running-network), for 6 s at each `--rate`. A first run on the same nodes is left out, since
untouched memory is slow on these machines: its p99 was up to 1.4 s at rates that were later held. Faults came from outside `bench`.
Every note was acknowledged, and `noterelay check` found no violation once `--skew` covered the machines' clocks. [The journal](scale.md) has more runs.

### Adding nodes

`peak.json`'s traffic with **opaque notes for all desks**, with the changes up to `5a52c7c`. The target is 1.7 times the rate for each doubling, up to 400,000 notes/s.

| nodes an operator | load machines | thousand notes/s: ack p99 in ms | held within 100 ms |
| --- | --- | --- | --- |
| 1 | 3 | 20: 61, 30: 63, 40: 202, 50: 354, 60: 1,046 | 30,000 |
| 2 | 5 | 30: 53, 45: 46, 60: 180, 75: 260, 90: 1,352 | 45,000 |
| 4 | 7 | 50: 50, 70: 87, 90: 68, 110: 128, 140: 171 | 90,000 |
| 8 | 15 | 100: 94, 130: 71, **160: 196**, 200: 76, 250: 178 | 200,000 |
| 16, with 16 seeds | 17 | 250: 129, 300: 374, 400: 2,048 | none of these |
| 16, with 8 seeds | 24 | 250: 815, 300: 1,256, 350: 1,838, 400: 2,189, 450: 5,086 | none of these |

The doublings gave 1.5, 2.0 and 2.2 times the rate, and the last missed. The busiest desk has a quarter of the desks' traffic, which no number of nodes divides.
At the rates held, no load process was over 8 ms late in sending, at p99.

**With sealed notes the busiest desk's machine is the limit.** Eight nodes an operator held 100,000 notes/s with a p99 of 60 ms (`5a52c7c`, 20 load machines).
At 130,000 and 160,000 (`eee3e72`, 13 load machines) that machine used over 6 cores, and its p99 was 204 and 612 ms, against about 50 and 110 on most others.

**One shard** took direct opaque notes, eight to a request, on one 8-core node an operator. The ack p99 was 36 ms at 90,000 notes/s and 40 ms at 120,000.
Offered 160,000, it saved 149,000.

### More cores for a node

One node an operator on 8-core machines, pinned to 2 cores or not, with opaque notes. The target is 2.5 times the rate.

| traffic | cores | thousand notes/s: ack p99 in ms | held within 100 ms |
| --- | --- | --- | --- |
| `peak.json` (`5a52c7c`) | 2 | 20: 26, 30: 59, 45: 82, 60: 156 | 45,000 |
| | 8 | 45: 68, 60: 66, 80: 169, 100: 310 | 60,000 |
| `pay-run.json` (`eee3e72`) | 2 | 20: 86, 30: 320, 40: 228, 50: 1,683 | 20,000 |
| | 8 | 20: 59, 30: 67, 40: 99, 50: 631 | 40,000 |

No node used over 3.4 cores.

### Two operators lost

`peak-two-lost.json` with opaque notes, on five 8-core machines (`5a52c7c`). The worst 5 s had an ack p99 of **148 ms**, the longest stall was **191 ms**, and the settle p99
was 491 ms. The targets are 50, 150 and 500. With no fault, the same machines' worst 5 s had 56 ms.

### 1,000 nodes

`churn.json`, whole and sealed, at 40,000 notes/s on 60 machines with 240 cores, `GOMAXPROCS=2` and 8 seeds an operator.

| run | ack p50, p99 | within 1 s | root lag p99 |
| --- | --- | --- | --- |
| target | p99 of 100 ms | 99.5% | 2 s |
| after 15 s of the same load (the changes up to `5a52c7c`, on `0cc950c`) | 75 ms, **492 ms** | 99.8% | 0.86 s |
| just started (`eee3e72`) | 73 ms, **1,626 ms** | 99.6% | 0.83 s |

The first 7 to 18 s are the worst, and a quiet second's p99 is 150 to 200 ms. In each run the nodes gave about 450 `NoMajority` replies, whose cause was not traced.

**On one 32-core machine the run did not start** at `eee3e72`: the nodes were not all voting after 5 minutes. That machine's host gave it only 13 cores on average, which may be the cause: elsewhere, a run of 100 nodes took no more CPU than with `e5b2282`.

```sh
noterelay bench workloads/churn.json --rate 4000
```

### Not measured

- Growing and shrinking under load, operators of unequal sizes, and idle nodes, since the runs in [the journal](scale.md#earlier-figures).
- Growing and shrinking with full shards.

### What follows for an operator

| fact | what follows |
| --- | --- |
| Nodes share out the network's shards, 1,024 by default. None holds much over 9/8 of the mean. | Placement does not look at traffic, so two busy desks can share a node. |
| A mailbox and its chain are in one shard. | The busiest desk must fit on one node, and on its own machine. Past about 30,000 sealed notes/s, split its traffic between several desks of the account. |
| A client dials one of your `seeds`. Any node forwards, and redirects the Go client: a desk to the node with its shard, and a wallet to a node with CPU to spare. | List several seeds, and let clients reach every node's `advertise` address. A client that cannot, and a browser, stays where it is. |
| Operators whose nodes have the same numbers place alike. | A node then replicates to four peers. Unequal sizes work, with more links and smaller batches. |
| A node shares each sync and each frame between all the notes of a turn. It spaces its turns by 0.25 ms for each sibling, up to 10 ms. | The same traffic on more nodes costs more CPU in all, and a few milliseconds. Add nodes only when you need them. |
| One goroutine runs a node's rules. | Add nodes, not cores: 8 cores hold 1.3 to 2 times what 2 do. |
| Where an operator has 9 nodes or more, a node on a machine with a queue for the CPU rests between turns, up to 90 ms. Nodes that few clients wait for rest first. | On an overloaded machine, polls and wallets' deliveries are late before desks' acks are. |
