# Measuring beyond capacity

## The problem

Three fixed workloads show only that three collapses are cured. And on one machine the load process runs out of cores before the nodes do,
so a curve drawn there measures the wrong thing. The figures that hold today are in [performance.md](../docs/performance.md).

## The load process

It collected garbage while the clock ran, which stalled all its clients at once. `acbaf65` keeps that work off the clock. That commit changes
no node, so the two were timed in turn on `peak.json`:

| | `e5b2282` | `acbaf65` |
| --- | --- | --- |
| ack p99, ms | 1,220, 64, 76 | 640, 61, 75 |
| cores that the load used | 14.6 | 11.7 |
| CPU of all nodes, µs a note | about 189 | about 189 |

It became cheaper, and the p99 did not move. So none of the product's gain in latency is the load process's.

## The sweep

At `160dcd8`, each node had 2 cores of a machine of its own, and eight machines made the load. Each point is one run of 10 s.

| traffic | notes/s offered, and saved | worst against best |
| --- | --- | --- |
| `peak.json` | 22,000: 21,965; 45,000: 44,790; 70,000: 58,169; 110,000: 50,741; 160,000: 42,398; 225,000: 34,371 | 59% |
| `pay-run.json` | 12,000: 11,916; 25,000: 23,909; 40,000: 31,424; 60,000: 30,955; 90,000: 32,107; 125,000: 33,073 | no fall |
| `versus.json` | 80,000: 78,477; 160,000: 118,207; 240,000: 137,920; 400,000: 162,266; 800,000: 139,574 | 86% |

Only single notes from many connections lose ground.

**A wrong guess.** The fall looked like the cost of refusing: each refused note comes back, and is read and refused again. So a trial build told
clients to wait for up to 4 s, and made polls and claims give way while sends stood in the queue. Refusals fell to about a fifth. Notes saved were
59,053, 51,887 and 35,958 at 70,000, 110,000 and 225,000 offered, which is no gain. It was not kept. What does cause the fall was not found.

## Drawn workloads

`bench draw` seeds 1 to 32 ran at `c4420e5`, each on an 8-core machine at a quarter of its rate. Seed 5 first failed to start on a port that was taken.

- All 32 acknowledged every note, with no violation.
- All recovered: in the last 6 s the worst p99 was 254 ms. The worst 5 s of any run was 3,715 ms, in seed 26.
- Seven runs saw "no majority". In six an operator was cut off, and said so truly. In seed 9 one was only slow, and 50 calls were told so. That one is wrong, and was not traced.
