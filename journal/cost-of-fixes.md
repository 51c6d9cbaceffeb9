# What the fixes since 04f6aac cost at the peak

`peak-two-lost.json` ran three times on each commit, in turn, on one otherwise idle machine with 32 virtual AMD EPYC cores. Each commit ran under its own load program.
Every run acknowledged every note, with no violation. Times are in milliseconds, in the order of the runs.

```console
noterelay bench workloads/peak-two-lost.json --server-cpus 0-9 --client-cpus 10-31
```

| nodes an operator | commit | ack p99 | worst window | longest stall | settle p99 | µs a note |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 04f6aac | 79, 63, 45 | 100, 85, 57 | 219, 149, 159 | 483, 411, 352 | 145, 137, 135 |
| 1 | 3730f40 | 52, 45, 44 | 71, 55, 60 | 211, 138, 160 | 356, 341, 348 | 140, 138, 133 |
| 3, on cores 0 to 14 | 04f6aac | 74, 54, 61 | 103, 62, 84 | 196, 217, 271 | 499, 413, 406 | 258, 254, 257 |
| 3, on cores 0 to 14 | 96c7d27 | 65, 64, 48 | 79, 81, 67 | 178, 176, 122 | 463, 421, 426 | 256, 254, 251 |
| 1, a later series | 04f6aac | 60, 43, 47 | 75, 59, 60 | 205, 153, 126 | 418, 344, 343 | 145, 132, 131 |
| 1 | 22d4615 | 42, 49, 36 | 56, 68, 44 | 111, 166, 117 | 361, 397, 344 | 134, 137, 131 |
| 3, on cores 0 to 14 | 04f6aac | 66, 48, 56 | 87, 62, 74 | 190, 152, 236 | 431, 402, 399 | 260, 258, 263 |
| 3, on cores 0 to 14 | 22d4615 | 67, 48, 52 | 104, 66, 63 | 171, 158, 162 | 483, 413, 466 | 258, 253, 258 |
| 1, a third series | 04f6aac | 67, 55, 55 | 86, 82, 77 | 284, 246, 153 | 459, 380, 406 | 146, 136, 138 |
| 1 | 148c9ff | 72, 58, 67 | 94, 76, 167 | 159, 213, 252 | 429, 413, 430 | 145, 141, 135 |
| 3, on cores 0 to 14 | 04f6aac | 69, 147, 59 | 88, 921, 89 | 325, 358, 225 | 504, 692, 442 | 258, 259, 256 |
| 3, on cores 0 to 14 | 148c9ff | 58, 82, 71 | 73, 126, 92 | 187, 371, 537 | 507, 631, 557 | 260, 257, 264 |
| 1, a fourth series | 04f6aac | 58, 55, 36 | 67, 72, 46 | 231, 169, 115 | 397, 355, 331 | 143, 136, 132 |
| 1 | 2de5806 | 47, 47, 55 | 65, 60, 77 | 158, 136, 140 | 402, 370, 437 | 135, 136, 138 |
| 1, a fifth series | 04f6aac | 98, 43, 41 | 220, 55, 49 | 344, 113, 126 | 520, 338, 403 | 143, 131, 133 |
| 1 | 2215f96 | 57, 46, 43 | 98, 67, 60 | 169, 117, 151 | 409, 371, 394 | 134, 136, 134 |
| 3, on cores 0 to 14 | 04f6aac | 69, 57, 62 | 97, 80, 88 | 182, 186, 216 | 433, 396, 427 | 258, 258, 259 |
| 3, on cores 0 to 14 | 2215f96 | 55, 60, 61 | 77, 83, 78 | 167, 192, 187 | 475, 456, 427 | 258, 258, 260 |
| 1, the last series | 04f6aac | 98, 44, 54 | 140, 56, 85 | 258, 129, 263 | 681, 382, 385 | 140, 135, 137 |
| 1 | 224d31f | 53, 60, 40 | 69, 78, 57 | 133, 176, 130 | 420, 499, 346 | 138, 138, 130 |
| 3, on cores 0 to 14 | 04f6aac | 77, 63, 46 | 98, 90, 58 | 208, 213, 150 | 519, 473, 346 | 254, 254, 252 |
| 3, on cores 0 to 14 | 224d31f | 62, 66, 67 | 86, 96, 138 | 183, 197, 506 | 493, 522, 477 | 251, 257, 257 |

The differences are within the spread of the runs, with these exceptions. The settle times of 2de5806 are about 40 ms longer, and with three nodes those of 22d4615 about 50 ms.
One run of 148c9ff had a window of 167 ms, and one a stall of 537 ms. One of 224d31f had a stall of 506 ms. The fixes were not timed one by one. What they cost in
availability, and in writes that this workload does not make, is in each bug's file.

Three more workloads ran in the same way, to see that the new limits on tokens refuse no ordinary use. `pay-run.json` had all the cores.
Every note was acknowledged, with no violation. Beside a hot desk, the p99 is about 13 ms worse, and the longest stall has doubled. That was not traced to a fix, but 70720c11 had it already:
its nodes took 158, 156 and 152 µs a note against 141, 132 and 138, with an ack p99 of 104, 104 and 88 ms against 57, 49 and 55.

| workload | commit | ack p99 | worst window | longest stall |
| --- | --- | --- | --- | --- |
| `peak.json` | 04f6aac | 40, 29, 27 | 58, 37, 35 | 105, 76, 75 |
| | 4dd12d7 | 26, 28, 24 | 33, 33, 29 | 87, 87, 73 |
| `pay-run.json` | 04f6aac | 410, 195, 163 | 560, 273, 196 | 645, 256, 241 |
| | 4dd12d7 | 358, 242, 195 | 380, 268, 233 | 283, 287, 253 |
| `hot-desk.json` | 04f6aac | 37, 39, 36 | 52, 58, 47 | 98, 106, 84 |
| | 4dd12d7 | 47, 56, 51 | 104, 96, 72 | 197, 202, 175 |

## After the fixes of 871c664's bugs

`peak-two-lost.json`, sealed, on five nodes of 2 cores of a quiet 32-core machine, three runs in turn. All 1.2 million notes were acknowledged in each, with no violation.
0f8288d4 has the movements, the conversion, the revocations in the store and the archive. a3003bf4 also has the cheaper visit. The changes were not timed singly.

| | 871c664 | 0f8288d4 | 871c664 again | a3003bf4 |
| --- | --- | --- | --- | --- |
| Worst window, ms | 196, 69, 68 | 121, 86, 70 | 75, 55, 57 | 79, 63, 76 |
| Ack p99, ms | 99, 50, 56 | 64, 68, 56 | 59, 44, 44 | 52, 52, 51 |
| Longest stall, ms | 290, 156, 144 | 196, 201, 126 | 126, 113, 118 | 145, 139, 144 |
| Nodes' CPU a note, µs | 145, 136, 141 | 141, 138, 137 | 144, 135, 134 | 136, 134, 135 |
| Disk at the end, MiB | 687, 771, 726 | 820, 775, 824 | 660, 722, 724 | 788, 822, 815 |

The CPU is the same, and the disk about an eighth larger. The first set's host was busier. In the second the tail is worse in every pair, by 4 to 19 ms in the worst window.
Four more pairs, of 2a796183 and 9702fc4b, were meant to show whether the cheaper visit causes that. The host was starved, and both builds had windows of over a second, so they show nothing.

## The fixes after 31ef0d4c

`wallets-two-lost` was cut to 20,000 wallets, 8,000 notes a second and 25 s, since the whole one outlasted the time that it was given, for both commits. It ran three times on 32 quiet cores, in turn, with ten cores for the nodes.
Every note was acknowledged, with no violation. The fixes were not timed apart.

| | nodes' CPU a note, µs | verdicts' p50, ms | verdicts' p99, ms | purchases' p50, ms | purchases' p99, ms |
| --- | --- | --- | --- | --- | --- |
| 31ef0d4c | 596, 580, 615 | 57, 56, 59 | 321, 290, 294 | 122, 120, 127 | 1,071, 1,199, 1,302 |
| d91218ff | 631, 649, 639 | 71, 71, 72 | 350, 384, 344 | 123, 124, 125 | 1,365, 1,465, 1,130 |

So a note costs the nodes 7% more, and a verdict comes 14 ms later. The likely cause is that a verdict now waits until a majority has it.

`peak-two-lost` ran whole, three times in turn, with ten cores for the nodes. Every note was acknowledged. The first run of 31ef0d4c and the last of 8c9c5a9c waited most for their host.

| | ack p50, ms | ack p99, ms | worst window, ms | longest stall, ms | settle p99, ms |
| --- | --- | --- | --- | --- | --- |
| 31ef0d4c | 19, 14, 17 | 83, 47, 59 | 106, 63, 77 | 141, 104, 122 | 564, 380, 460 |
| 8c9c5a9c | 27, 21, 44 | 101, 78, 147 | 118, 102, 179 | 150, 196, 225 | 648, 528, 1,409 |

It is slower in every pair. In the quietest, the median is 7 ms longer and the p99 32 ms. That was not traced to a fix.

At ae309f49, the cut `wallets-two-lost` ran again for 35 s, three times in turn. Every note was acknowledged, with no violation.

| | nodes' CPU a note, µs | verdicts' p50, ms | verdicts' p99, ms | purchases' p50, ms | purchases' p99, ms |
| --- | --- | --- | --- | --- | --- |
| 31ef0d4c | 558, 543, 494 | 60, 57, 54 | 151, 120, 114 | 127, 122, 115 | 282, 224, 218 |
| ae309f49 | 593, 538, 593 | 76, 70, 76 | 164, 134, 166 | 129, 119, 128 | 269, 214, 258 |

At 2bde8b86, `peak-two-lost` ran as above. Every note was acknowledged.

| | seconds waited for the host | ack p50, ms | ack p99, ms | longest stall, ms | whole machine's CPU, s |
| --- | --- | --- | --- | --- | --- |
| 31ef0d4c | 43, 1, 1 | 28, 16, 15 | 115, 49, 50 | 203, 109, 103 | 1,042, 807, 794 |
| 2bde8b86 | 138, 6, 1 | 227, 29, 21 | 8,859, 101, 115 | 2,198, 285, 187 | 923, 875, 858 |

On a quiet host that is as at 8c9c5a9c: twice the p99, still untraced. The starved run fell seconds behind. 31ef0d4c had no run that was as starved, so it is not known how much of that the fixes cause.

### Where the peak's cost lies

Profiles of `peak-two-lost`, cut to 22 s, gave the nodes 125 and 123 s of CPU at f9e76e18, against 108 and 102 at 31ef0d4c. About a quarter of the difference is the checking of signatures.
In the load process, the largest new item is the [sign of use](sign-of-use.md), at 13 of 276 s. Each wallet that collects writes one, as a transition that all operators vote on, and the workload's wallets are nearly all new.

### Slow operators and slow disks

Both workloads ran three times in turn, sealed, with ten cores for the nodes. No run had a violation.

| | | refused | in doubt | longest stall, s |
| --- | --- | --- | --- | --- |
| `ailing-needed`, 819,000 notes | 31ef0d4c | 296, 4, 205 | 0, 0, 0 | 14.0, 11.8, 12.4 |
| | f9e76e18 | 22,287, 3,205, 27,460 | 2, 1, 0 | 16.5, 14.3, 20.9 |
| `disk-bound`, 356,000 notes | 31ef0d4c | 103,990, 104,342, 106,320 | 633, 639, 742 | 9.6, 14.8, 9.4 |
| | f9e76e18 | 103,345, 95,617, 100,462 | 579, 437, 635 | 12.8, 8.7, 8.7 |

So the stall with a needed slow operator is **not fixed, and the fixes have made it worse**: the backlog drains more slowly, and more payments run out of time. `disk-bound` is as it was.

A throwaway build of f9e76e18 that writes no sign of use shows that this one fix is the whole difference. It ran three times, in turn with the real one.

| | the peak, cut to 20 s: ack p99, ms | nodes' CPU a note, µs | `ailing-needed`: refused | its longest stall, s |
| --- | --- | --- | --- | --- |
| f9e76e18 | 336, 107, 102 | 163, 159, 153 | 15,419, 9,725, 213 | 12.8, 19.2, 14.8 |
| with no sign of use | 42, 60, 43 | 135, 138, 132 | 3, 151, 173 | 11.8, 11.9, 11.3 |

It stays, since without it a wallet that is in use can lose its wages to a recall.
