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
59,053, 51,887 and 35,958 at 70,000, 110,000 and 225,000 offered, which is no gain. It was not kept.

## Why it fell

A profile at 70,000 and at 225,000 offered looked much the same. Reading clients took 12% of the node's CPU in both, handshakes 4% in the second, and the node used 1.4 to 1.5 of its 2 cores.
Counting the saved notes by kind showed the cause: **the mix changed**. A quarter of what is offered is payments, but over half of what was saved.
A payment is agreed in its chain and then delivered, so it costs about three direct notes. Admission priced it as one, and gave transitions twice the share of sends.

Each row is one run of 10 s at 225,000 offered, unless it says otherwise. Nodes had 2 cores of a 4-core machine, and six machines made the load. Each block is one set of machines.
Their hosts took up to 1.4 cores from some at times, so **differences under 15% are noise**. These runs stopped with the clock, and were not checked.

| build | saved a second | direct, paid | refusals a second at a node |
| --- | --- | --- | --- |
| before, at 80,000 offered | 76,107 | 56,784, 19,322 | 2,100 to 2,800 |
| before | 48,909 | 23,192, 25,716 | 12,000 |
| A payment costs three notes, and sends get the share of transitions (`7b20e8a`; here both had 16 times a poll's, and not 8) | 59,197 | 44,019, 15,178 | 11,000 |
| and one window for all operators (`215de28`) | 54,633 | 40,844, 13,789 | 4,700 to 5,200 |
| and notes gather once 60 ms pass with no answer | 62,925 | 47,044, 15,880 | 4,200 to 4,600 |
| and a client stays with a busy operator for 6 s, not 2 | 59,807 | 44,166, 15,640 | 3,000 to 4,300 |
| | | | |
| `7b20e8a`'s rule, at 300,000 offered | 44,832 | 33,690, 11,141 | 12,000 to 16,500 |
| and one window for all operators | 52,702 | 39,213, 13,488 | 4,400 to 5,800 |
| `pay-run.json` at 60,000, `7b20e8a`'s rule | 30,423 | 11,904, 18,519 | 4,200 to 9,100 |
| and one window, and the longer patience below | 40,542 | 12,174, 28,367 | 2,100 to 6,100 |

The second change removes an amplifier. A client leaves an operator that has served it nothing for 2 s. It then found the next one's window wide open, and sent it the whole backlog, a note to a request.
The last two of the first block were not kept: their gains were within the noise, and both could slow a failover. Nor was a cap of 256 open sends for a connection, which the second block's builds had:
it held notes at a stalled operator, and failed the client's test of that.

**`versus.json`'s p99 is not cured.** It is a closed loop with more in flight than the nodes hold in 200 ms, so the rest waits in the clients. It all gathers at the few connections whose
windows were last halved. Letting a send wait 700 ms while fewer than 512 do gave a p99 of 2.2 and 1.3 s against 1.5 s, and failed the simulator's test of overloaded links.
Only sending each note to the least loaded operator would even it out, and clients stay with a busy operator on purpose.

## The sweep at `00f94b9`

Machines were shared AMD EPYC virtual machines, whose speed differs by up to a factor of 2. Their network runs through tunnels in user space, with a round trip of 2 to 3 ms,
which take over a core of each machine. Their hosts took CPU from them: for the nodes' machines where we read it, 2 to 35% as much as they used. So **the tails here are largely the machines'**.
A percentile is that of the worst load process. `noterelay check --skew 200ms` found no violation in any run that ended.

Each node was pinned to 2 cores of an 8-core machine of its own. Eight machines made `peak.json`'s load, and six the others'. Each point is one run of 10 s on a new network.
A first run on each set of machines is left out (74,292 of 110,000, and 53,784 of 60,000). No node answered "no majority".

| traffic | notes/s offered, and saved | worst past capacity, against best |
| --- | --- | --- |
| `peak.json` | 37,000: 36,760; 55,000: 54,546; 75,000: 67,438; 100,000: 82,200 and 82,153; 150,000: 78,312; 260,000: 73,517; 375,000: 67,801; 410,000: **38,527** and 70,993 | 82%, and **47%** in one run |
| `pay-run.json` | 20,000: 19,928; 30,000: 29,873; 40,000: 39,337; 60,000: 53,690; 100,000: 50,079; 150,000: 63,255; 200,000: 66,285; 275,000: 69,774 | **72%**, but the best is at the highest load |
| `versus.json` | 100,000: 99,866; 200,000: 164,979; 300,000: 186,105; 550,000: 190,989; 1,000,000: 212,730 | no fall |

The run that saved 38,527 took place while 40 further machines were starting. That may be the cause, but we did not show it, so we ran the point once more and give both.
`pay-run.json` saves more as the load grows, most likely because its cheaper direct notes take their half of the node. It never fell under 93% of what a lower load had saved.
Some notes were refused from 260,000 with `peak.json`, from 100,000 with `pay-run.json`, and at 1,000,000 with `versus.json`.

The same machines, with all 8 cores. The target is 2.5 times the rate of 2 cores, and is **missed**.

| traffic | notes/s offered: saved, ack p99 in ms | best, against 2 cores |
| --- | --- | --- |
| `peak.json` | 55,000: 54,886, 126; 75,000: 73,134, 957; 100,000: 98,341, 1,209; 150,000: 117,261, 8,774; 220,000: 105,562, 17,832 | 1.4 times |
| `pay-run.json` | 30,000: 29,876, 167; 40,000: 39,825, 339; 60,000: 54,429, 2,396; 90,000: 65,978, some refused | 1.0 times at 60,000, and 1.3 at 90,000 against 100,000 |

With 2 cores the p99 was 672 ms at 37,000 and 1,177 ms at 55,000 for `peak.json`, and 228, 382, 541 and 2,205 ms at 20,000 to 60,000 for `pay-run.json`.
The busiest desk's load machine used 5.3 to 5.6 of its 8 cores at 60,000 with `pay-run.json`, so it may be the limit there.

## Drawn workloads

`bench draw` seeds 1 to 32 ran at `c4420e5`, each on an 8-core machine at a quarter of its rate. Seed 5 first failed to start on a port that was taken.

- All 32 acknowledged every note, with no violation.
- All recovered: in the last 6 s the worst p99 was 254 ms. The worst 5 s of any run was 3,715 ms, in seed 26.
- Seven runs saw "no majority". In six an operator was cut off, and said so truly. In seed 9 one was only slow, and 50 calls were told so. That one is wrong, and was not traced.

Seeds 101 to 132 ran in the same way at `215de28`.

- All 32 acknowledged every note, with no violation.
- In the last 6 s the worst p99 was 550 ms, in seed 130, which has no fault. The worst 5 s of any run was 7,523 ms, in seed 132: one operator was cut off while another lost 11% of its packets.
- Six runs saw "no majority". In five an operator was cut off. In seed 122 one was frozen for 10 s, and 72 calls were told so. Which node said it was not traced.

## Did `pay-run` get worse?

One short run at `e77a952` had a worst window of 1.4 s, and the three at `a085706` had 8 to 14 s. So five builds ran in turn on each of five 8-core
machines, at a third of the rate for 16 s. That overloads such a machine, and every run still acknowledged every note. The worst window, in seconds:

| build | machine 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| `e77a952` | 16.0 | 11.9 | 15.2 | 12.7 | 17.8 |
| before `eee7d5c` | 14.9 | 10.7 | 13.9 | 11.8 | 14.7 |
| `eee7d5c` | 21.5 | 10.6 | 14.4 | 14.8 | 15.1 |
| `561ad42` | 16.4 | 11.0 | 13.9 | 12.4 | 15.5 |
| after `84f4629` | 14.9 | 10.6 | 13.5 | 14.0 | 17.2 |

The last is no worse than the first where CPU is the limit. The host's speed is the likelier cause, but a limit that shows only on 32 cores is not ruled out.

## Thirty minutes, far apart

`endurance.json` at `160dcd8`, with an 8-core machine for each operator and six for the load. Of 19,590,000 notes, 19,027,101 were acknowledged.
The checker found no violation, and no node's counter showed a "no majority". The figures are those of the worst load process, over stretches of 15 s.

| from, s | notes/s | what happened | ack p50, ms | ack p99, ms |
| --- | --- | --- | --- | --- |
| 0 | 8,000 | | 51 to 53 | 78 to 105 |
| 90 | 40,000 | | 112 to 238 | 906 to 5,059 |
| 480 | 5,000 | One operator is wiped, and votes 54 s later. | 56 to 62 | 101 to 117 |
| 840 | 40,000 | Two operators are lost from 855 and 865 s, until 885 s. | 274 to 26,335 | over 1% timed out |
| 900 | 9,000 | The backlog clears. | 23,405, and 66 from 1,005 s | 165 from 1,005 s |
| 1,200 | 20,000 | | 118 to 183 | 378 to 926 |
| 1,650 | 40,000 | No fault. | 427 to 9,937 | over 1% timed out |
| 1,710 | 5,000 | The backlog clears. | 757, and 86 at the end | 452 at the end |

It came back by itself each time, which `e5b2282` did not. But the first peak was already at the limit, and the limit fell as the stores grew to 6 GB.

The same aged network was then given the peak again, and sampled for 4 s. The one node whose counters were read spent all of that time in turns of its
loop. Every node used 3 of its 8 cores, wrote about 120 MB a second, and made about 1,300 reads a second from its disk. So the limit is the single loop.
How much of its time is waiting for those reads was not measured. The next things to try are a loop for each group of shards, and taking every read off the loop.

## Thirty minutes again, at `00f94b9`

The same layout, on [machines like the sweep's](#the-sweep-at-00f94b9). Their hosts took a quarter as much CPU as they used from two of the five nodes.
**All 19,590,000 notes were acknowledged,** 98.0% within 1 s. The checker found no violation, and no node's counter showed a "no majority". Some polls and wallets' collections gave up as busy, first while two were lost.
The figures are those of the worst load process, over stretches of 15 s.

| from, s | notes/s | what happened | ack p50, ms | ack p99, ms |
| --- | --- | --- | --- | --- |
| 0 | 8,000 | | 54 to 62 | 86 to 129 |
| 90 | 40,000 | The first peak. | 89 to 96 | 488 to 1,766 |
| 480 | 5,000 | One operator is wiped, and votes 78 s after its return at 485 s. | 62 to 81, and 56 from 555 s | 114 to 225, and 97 from 555 s |
| 840 | 40,000 | Two operators are lost from 855 and 865 s, until 885 s. The killed one votes 9 s later. | 146 to 347 | 4,578 before the first is lost; then 8,078, 1,053 and 3,541 |
| 900 | 9,000 | | 83 to 149, and 66 from 960 s | 260 to 739, and 104 from 960 s |
| 1,200 | 20,000 | | 66 to 77 | 117 to 484 |
| 1,650 | 40,000 | The last peak, with no fault. | 93 to 584 | 344 to 6,626 |
| 1,710 | 5,000 | | 100, and 57 from 1,725 s | 965, and 99 from 1,725 s |

| goal | result |
| --- | --- |
| Every note acknowledged, and no false "no majority" | Met. At `160dcd8`, 97% were acknowledged. |
| The wiped operator votes within 120 s | Met: 78 s. |
| The usual latency within 10 s of each fault's end | **Missed:** about 70 s after the wipe, which is its catch-up, and 75 s after the two returned. |
| The last peak within 20% of the first | **Missed:** its worst p99 is 3.8 times the first's, and its worst median 6 times. |

The peak is still at the limit of these machines, and the limit still falls as the stores grow to 7 GB. We did not profile the aged nodes this time.
