# What many nodes cost

Up to "Rests that follow the load", and unless a row says otherwise, runs had 5 x 200 nodes on ten 8-core virtual machines, `churn.json`'s traffic with no faults, and 15 s on the
clock. Each is one run. [docs/performance.md](../docs/performance.md) has the current figures.

## The cost is in waking up

With one node an operator, a note takes about 0.2 ms of CPU at peak, all five counted. A thousand nodes took 12 ms at 4,000 notes/s. The profile was
flat: system calls a third, the Go scheduler 15%, signatures 9%, and no protocol rule above 5%. A round costs a sync, a signature and four
frames whatever it holds, and on a node with five shards it holds one note.

| change | evidence |
| --- | --- |
| One thread for Go code (`GOMAXPROCS=1`) where nodes outnumber cores | With eight threads, the scheduler was half of the profile. |
| Peers' sockets are polled early only on a node with 128 clients | Each frame had been followed by eight timer wake-ups. |
| Filing sleeps until a note is due, and few shards gossip in one tick (`08b387f`) | One fresh note had kept a 10 ms timer running for 0.8 s on five nodes. |
| A node rests between turns while its machine has a queue for the CPU (`c8b7ccf`) | See below. At first the longest rest was 30 ms. |

| notes/s | before the last two: ack p50, p99 | with them | with rests of up to 70 ms (25 s) |
| --- | --- | --- | --- |
| 4,000 | 60 ms, 2.1 s | 91 ms, 0.40 s | |
| 15,000 | 1.3 s, 14.8 s, and a stall of 5.7 s | 147 ms, 4.7 s | |
| 40,000 | | 2.2 s, 18.6 s | 0.8 s, 22 s |

Rests alone were compared on one 32-core machine, with all of `churn.json` at 4,000 notes/s. The checker found no violation in the three that finished.

| longest rest | outputs get longer too | acknowledged | ack p50 |
| --- | --- | --- | --- |
| none (`b7fd3db`, patched) | no | stopped after 255 s, still draining | |
| 30 ms (`b7fd3db`) | no | 72.5%; collapsed at 30 s, for good | 5.1 s |
| 90 ms (`3d4e9ed`, kept) | yes | 99.1%; collapsed when 200 nodes restarted | 0.63 s |
| 160 ms (`3d4e9ed`, patched) | yes | 96.0% | 6.1 s |

The first and last runs lost about 200 s of CPU to other tenants, and the others under 10 s, so only the middle two compare well.
Outputs get longer because a delivery that takes over a second is repeated by all four stand-ins, which then dial all their siblings.
That was reasoned from the code, and not measured apart from the rest.

## Why 40,000 notes/s does not fit on 80 cores

The busiest desk's nodes need, by our estimate, over half a core each, and no node got more than 27%: the kernel shares a full machine equally between a hundred
processes. A second thread for every node did not help. Each machine also sent about 90,000 packets a second
through a tunnel in user space, which took a core and a half.

The first seconds are the worst at any rate. Each seed, and each node that owns a desk's chain, opens a link to and from all 199 siblings.

Not built: links that carry both directions, which would halve those handshakes and save most bare acknowledgments; and admitting outputs
without the probe that only a direct note's refusal needs.

## The benchmark's own share

The first run on one machine never finished, and reported nodes that had "stopped by themselves". None had. The 307 in the report were
those that the workload had killed, and that the interrupt kept from starting again. The overload had two causes in `bench` too:

- Each node had a session of its own. Linux shares CPU between sessions, so the load process had a thousandth, heard every answer late, and dialled more.
- It asked each restarted node whether its whole operator voted, which makes that node dial every sibling: 80,000 handshakes for one operator's return.

## A network that never started

At `eee3e72`, 1,000 nodes on one machine were not all voting after 5 minutes, and we blamed the host. That was wrong. Two operators of 200 nodes on an 8-core machine showed it:
every node logged that it voted, and the machine was 40% idle, yet `status` counted from 45 to 199 nodes and said "no majority". `e5b2282` started in 29 s.

A node's report took five turns of its loop, and on a crowded machine a node rests for up to 90 ms between turns. So reports missed the 300 ms that a status waits, and a sibling with 2 s of
late reports was taken for dead. Since `2b22d40` a report takes two turns, and a late one still shows that its node runs.
The same network then started in 33 s. A seed that has yet to dial its siblings still misses one or two of them in its first answers.

Ports clashed for another reason: some machines' ephemeral range begins at 16,384. A local network now stays below the machine's own range (`dfa4560`).

## Idle nodes

We guessed that the planner, which walked 1,024 shards five times a second, was the idle cost. It was under a tenth of it. The rest is
timers, of gossip, the store and the runtime, at several context switches each. An idle node now plans once a second, and gossips at half the usual pace. The median was 0.85% of a core with 100 nodes to a machine, and is 0.51% with 200.

## Rests that follow the load

From here on the machines are those of [these runs](earlier-runs.md#many-nodes). On 240 cores, 1,000 nodes took 40,000 notes/s at once, but with a median of 249 ms
on machines that were 60% busy. Every node had backed off alike, though most held only wallets, for whose outputs no client waits.

Each row is 15 s of `churn.json`'s traffic without faults, on fresh nodes. The first row followed a run at 10,000 notes/s. The trials' builds were not kept.

| policy | threads | ack p50 | p99 of the last five seconds, each | root lag p99 |
| --- | --- | --- | --- | --- |
| All rest alike (`6365a62`) | 2 | 249 | 365 to 496 | 1.7 s |
| Rest once a thread waits 0.5 ms for each wake-up, divided by the node's awaited writes; outputs without a probe | 2 | 199 | 536 to 2,058 | 9.9 s |
| The same at 1.5 ms, with rounds 10 ms apart | 2 | 264 | 1,374 to 4,904 | 11.3 s |
| The old signal, with a threshold that rises with awaited writes, up to 5-fold; fewer heartbeats; turns 10 ms apart | 1 | 130 | 689 to 3,339 | 2.4 s |
| Up to 10-fold, turns 5 ms apart | 1 | 90 | 244 to 693 | 0.9 s |
| Up to 20-fold, turns 10 ms apart | 1 | 80 | 150 to 265 | 0.9 s |
| The same, with a burst of turns, and no rest while input is left | 1 | 85 | 135 to 326 | 0.8 s |
| The same (**kept**, `195aff6`) | 2 | 82 | 209 to 460 | 0.9 s |
| Up to 40-fold, turns 6 and rounds 10 ms apart | 1 | 79 | 129 to 1,592 | 1.1 s |

The second and third rows were our wrong guess: that the old signal was too eager. Without it a node that held only wallets took 7% of a core, and there are some 650 of them.
The folder must count as awaited too, or roots lag. The heartbeats (`1177f48`) and the outputs' probe (`5a52c7c`) were **not measured apart** from the rests.

The p99 of all 15 s did not improve: it was 1.2 s before, and 1.0 to 3.1 s in the last four rows. The first seconds decide it, when every seed and every owner of a chain dials 199 siblings.

### Spacing the turns of a few nodes

Eight nodes an operator, opaque notes, the same machines. The later build also has the heartbeats and the probe.

| notes/s | before (`e77a952`): median node's cores, ack p50 | with turns 1.75 ms apart |
| --- | --- | --- |
| 10,000 | 0.9, 10 ms | 0.7, 15 ms |
| 39,000 | 1.2, 15 ms | 1.0, 19 ms |
| 40,000 | 1.1, 14 ms | 0.9, 18 ms |

So a fifth of the CPU costs 4 to 5 ms, and a node's cost still follows its load only weakly. At 100,000 notes/s on four nodes, three sets of machines each tried four spacings:

| turns, rounds apart in ms | ack p99 | median machine's cores |
| --- | --- | --- |
| 0, 2.5 | 198, 245, 763 | 2.6, 2.7, 2.6 |
| 1, 2.5 | 234, 258, 427 | 2.5, 2.5, 2.5 |
| 2.5, 5 | 1,788, 283, 166 | 2.4, 2.4, 2.4 |
| 1, 8 | 161, 170, 131 | 2.5, 2.5, 2.5 |

The last row looked best, but a fourth pair went the other way (229 against 177), so rounds were left alone. Placing shards by load was not built.

### What did not help

- **Passing senders on when their writes wait 20 ms**, whatever the node's CPU. With 16 nodes, the p99 at 250,000, 300,000 and 400,000 notes/s was 145, 2,338 and 1,418 ms with it, and 129, 374 and 2,048 without.
- **Spreading the load** of four nodes at 100,000 notes/s from 5 machines to 16 left the median at 58 and 62 ms. The busiest nodes' loops were two thirds busy, and their syncs took 5 to 8 ms.

### A desk's cryptography

On a busy machine, sealing took 120 to 130 µs and opening about 100. The parts, timed alone:

| step | µs | other libraries |
| --- | --- | --- |
| X25519, in both | 38 | The standard library takes 70, and curve25519-voi 65, or 32 and a conversion on the Edwards curve. |
| The ephemeral key, in sealing | 23 | curve25519-voi takes 13. |
| Signing; checking in a batch (from the profile) | 14; 23 | |
| Decoding an address | 5.6 | |

Opening and `Seal` each decoded an address twice, and now do so once (`c91a5d4`). **That gain is below the noise:** the best of twelve runs opened a note in 69 µs before and 72 after.
Neither HPKE library lets a sender use another X25519. Writing HPKE ourselves might save a quarter of sealing, which we judged not worth the risk.

### Clocks

Four of 140 records had `root-went-back` under `--skew 100ms`, all from one set of load machines. Two of their clocks then measured 122 to 141 ms apart.
No part's own reads went back, and all four records pass with a skew of 110 ms or more.

## Separate machines at `00f94b9`

Machines were shared AMD EPYC virtual machines, whose speed differs by up to a factor of 2. Their network runs through tunnels in user space, with a round trip of 2 to 3 ms,
which take over a core of each machine. Their hosts took CPU from them: for the nodes' machines where we read it, 2 to 35% as much as they used. So **the tails here are largely the machines'**.
A percentile is that of the worst load process. `noterelay check --skew 200ms` found no violation in any run that ended.

### Twenty minutes, beside the release

`long-run.json` ran on three groups of machines, first with `e5b2282` and then with `00f94b9`, each driven by its own program. Each node was pinned to 2 cores of a 3-core machine,
and two 6-core machines made the load. That nearly fills these machines. A minute's p99 is the median of its six stretches of 10 s. The target is a last minute within 20% of the first.

| group | commit | acknowledged | ack p50, p99 in ms | first minute's p99 | last minute's | "no majority" replies |
| --- | --- | --- | --- | --- | --- | --- |
| A | `e5b2282` | all 24,000,000 | 102, 695 | 618 | 728 (+18%) | 9,435 |
| B | `e5b2282` | collapsed at 820 s | | | | 12.6 million |
| C | `e5b2282` | collapsed at 880 s | | | | 11.5 million |
| A | `00f94b9` | all | 45, 832 | 893 | **1,560 (+75%)** | 0 |
| B | `00f94b9` | all | 63, 421 | 302 | **706 (+134%)** | 0 |
| C | `00f94b9` | all | 118, 933 | 586 | 643 (+10%) | 0 |

The two that collapsed had not begun their drain 3 minutes after the clock stopped, and were killed, so they have no figures and no verdict.
**The target is missed.** The median also doubled or tripled from the first minute to the last in all three runs (52 to 162, 48 to 93 and 56 to 111 ms), and in the release's from 129 to 166.
So an aged store still costs more. The second runs shared their hosts with up to 520 more of our own cores, and the first did not.

### Adding nodes

`peak.json`'s traffic with opaque notes, a 4-core machine for each node, and 6 s at each rate on the same nodes. Every note was acknowledged. The first run on each network is in brackets.

| nodes an operator | load machines | thousand notes/s: ack p99 in ms | held within 100 ms |
| --- | --- | --- | --- |
| 1 | 3 | (60: 901), 30: 56, 40: 91, 50: 199, 65: 408, 80: 408 | 40,000 |
| 2 | 3 | (90: 358), 45: 192, 60: 93, 80: 235, 100: 1,445, 130: 2,160 | 60,000 |
| 4 | 8 | (150: 1,931), 70: 90, 90: 92, 120: 143, 150: 207, 190: 226 | 90,000 |
| 8 | 14 | (260: 4,274), 130: 110, 170: 100.1, 210: 135, 270: 390, 340: 1,780 | none; 170,000 just missed |
| 16 | 14 | (340: 3,060), 250: 4,321, 320: 1,738, 400: 5,523 | none |

The doublings gave 1.5, 1.5 and about 1.9 times the rate, against a target of 1.7, and the last gave nothing. Eight nodes saved 326,000 a second of 340,000, and sixteen 361,000 of 400,000.
From 320,000 on, a load process was 0.4 to 1.1 s late in sending, at p99, so those points measure the load machines too.

### Two operators lost

`peak-two-lost.json`, sealed, on five 8-core machines, once on each of two sets. Every note was acknowledged. The targets of 50, 150 and 500 ms are **missed**.

| set | ack p50, p99 | worst 5 s, p99 | longest stall | settle p99 | each second's p99 with both lost |
| --- | --- | --- | --- | --- | --- |
| 1 | 40, 364 | 566 | 600 | 1,130 | 71 to 373 |
| 2 | 18, 175 | 343 | 347 | 531 | 148 in the first, then 31 to 41 |

In the second, the worst second came before any fault. `churn.json` at 40,000 notes/s was not run at this commit.

## Earlier figures

Machines were 8-core AMD EPYC virtual machines, up to ten for nodes and up to four for load. Their speed differed by up to a factor of 2.
Their network ran through tunnels in user space, which had a round trip of 2 to 3 ms and took up to 1.5 cores of each machine.
Each figure is one run, and a percentile is that of the worst load process. The checker found no violation in any run of this section.

Each load machine ran the command of [a running network](../workloads/README.md#a-running-network). Nodes were added, retired and killed from outside `bench`.

### Adding nodes

`peak.json`'s traffic for 8 s at each rate, as ack p99 in ms. Every note was acknowledged. There was one seed, and each node had cores of
its own, but **an operator's nodes shared machines**: one machine in the first table, and two in the second.

| one core a node (`3d4e9ed`) | 5,000/s | 10,000/s | 20,000/s | 40,000/s | held within 50 ms |
| --- | --- | --- | --- | --- | --- |
| 1 node | 66 | 134 | 335 | 11,829 | none |
| 2 | 21 | 29 | 59 | 151 | 10,000/s |
| 4 | 22 | 29 | 37 | 133 | 20,000/s |
| 8 | 41 | 43 | 60 | 190 | 10,000/s |

| two cores a node (`c8b7ccf`) | 10,000/s | 20,000/s | 30,000/s | 45,000/s | 60,000/s |
| --- | --- | --- | --- | --- | --- |
| 1 node | 47 | 93 | | | |
| 4 | 40 | 41 | 50 | 66 | 84 |

The target is 1.6 times the rate for each doubling, up to 400,000 notes/s. The gain holds up to four nodes. Eight fill their one machine,
tunnel included, and the load machines were 60 to 70% busy at the highest rates. So these runs do not show where the design stops.

**One desk** that takes all the traffic, as direct notes, with one 8-core node an operator (`3d4e9ed`): ack p99 was 20 ms at 20,000 notes/s, 35 ms at
40,000 and 367 ms at 60,000. There the desk's own machine was 87% busy and no node used 2 cores, so the shard's ceiling is at least 40,000 notes/s.

### Changing an operator under load

`peak.json` at 40,000 notes/s, with 5 x 2 nodes. Every note was acknowledged. The target is an ack p99 of 50 ms, which these machines missed between the changes too.

| run | ack p50, p99, max in ms | result |
| --- | --- | --- |
| One operator grows to 4 nodes at 10 s, and retires the two at 28 s (`c8b7ccf`). | 17, 68, 196 | Growing took 6.7 s, and retiring 7.4 s. |
| All five do that at once (`c8b7ccf`). | 23, 160, 857 | Six of the ten new nodes had their share within 17 s, when retiring began. Retiring took up to 14 s. The longest stall was 1.0 s. |
| One node is killed for good at 5 s (`d0a227a`). | 18, 109, 381 | Its 520 shards were back on five operators 85 s later, the 60 s grace included. |

### Operators of 1, 3, 10, 50 and 200 nodes

On five machines, at 5,000 notes/s for 30 s (`d0a227a`). Every note was acknowledged.

| workload | ack p50, p99, max in ms | root lag p99 |
| --- | --- | --- |
| `peak.json` | 20, 387, 1,532 | 0.5 s |
| `peak-two-lost.json`: the 3 nodes killed, the 50 frozen | 53, 416, 2,414 | 1.8 s |

### 1,000 nodes

`churn.json`, whole, with its rate changed. The targets at 40,000 notes/s are every note acknowledged, an ack p99 of 100 ms, 99.5% within 1 s, and a root lag p99 of 2 s.

| nodes' hardware | notes/s | acknowledged | ack p50, p99 | within 1 s | root lag p99 |
| --- | --- | --- | --- | --- | --- |
| ten machines, `GOMAXPROCS=1` (`e38de87`) | 10,000 | all 1,200,000 | 113 ms, 828 ms | 99.2% | 1.4 s |
| ten machines, `GOMAXPROCS=2` (just before `e38de87`) | 40,000 | **60.5%** | 26 s, never | 19% | 141 s |
| one 32-core machine, with the load (`3d4e9ed`) | 4,000 | **99.1%** | 629 ms, 30 s | 69% | 46 s |

Both misses had their cores full; the sections above say with what. Senders give up after 30 s. On the one machine every second's
p99 was under 10 s until the lost operator's 200 nodes started again together. That left 2,784 notes refused and 1,584 in doubt. To repeat that run:

```sh
jq '.rate[0].notes_per_s = 4000' workloads/churn.json > churn4k.json && noterelay bench churn4k.json
```

**Idle**, on five machines with `GOMAXPROCS=1` and 8 seeds an operator, for 30 s, starting 15 s after all were ready (`3d4e9ed`):

| of one node | median | p99 | largest | target |
| --- | --- | --- | --- | --- |
| CPU, in percent of a core | 0.51 | **1.15** | **1.45** | 1 |
| memory in MiB | 48 | 90 | **103** | 100 |

## 1,000 nodes on one machine, at `9cb7e47`

`churn.json` at 4,000 notes/s, in turn with `e5b2282`, once on each of two 32-core machines. `9cb7e47` differs from `00f94b9` only in the kind of a timeout's error.
The checker found no violation in any run.

| machine | commit | acknowledged | longest stall |
| --- | --- | --- | --- |
| one that had run other work for hours | `9cb7e47` | **7.7%** | 271 s |
| | `e5b2282` | 64.6% | 147 s |
| a clean one | `9cb7e47` | **83.8%** | 96 s |
| | `e5b2282` | 79.2% | 147 s |

All four collapse, where `3d4e9ed` once had 99.1%. The worst was at its limit before any fault: the median ack took 1.6 s in the first second, and 4.6 s in the seventh.
From second 14 it saved almost nothing, while the load average stood near 1,000. The nodes spent 3,000 s of CPU for 37,000 notes. We have not profiled them, so where that goes is not known.
