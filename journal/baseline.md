# The baseline

The baseline is commit `e3b260b`. It ran in turn with `554dd3d`, with the machine and command
of [docs/performance.md](../docs/performance.md), which has that commit's figures. [speed.md](speed.md) has the path between them.
Times are in ms. Other tenants took much CPU during run 1 (the cores waited 937 s for the host), and almost none in runs 2 and 3.

| workload | figure | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- |
| `peak` | ack p50, p99 | stopped after 80 s | 108, 523 | 82, 429 |
| | settle p99 | | 2,216 | 1,759 |
| | root lag p99 | | 957 | 831 |
| | CPU, µs a note | | 211 | 216 |
| | largest node, MiB | | 1,077 | 952 |
| `versus` | settled/s | 147,212 | 152,219 | 158,273 |
| | settle p99 | 4,829 | 5,726 | 5,301 |
| | CPU, µs a note | 37 | 37 | 38 |
| `peak-two-lost` | | stopped after 80 s, still draining | not run | not run |
| `hot-desk` | drain, notes/s | 53,552 | not run | not run |
| | first note | 1,011 | | |
| | ack p99 of the worst 5 s | 800 | | |
| | largest node, MiB | 1,263 | | |

Every run that finished acknowledged every note, with no violation.

Since then the median `versus` rate has doubled (152,219 to 301,180), and peak's ack p99 in the quieter rounds has fallen to about a third.
CPU for a note at peak has barely moved. `peak-two-lost` and `hot-desk` ran only in the disturbed round, so they compare poorly.
