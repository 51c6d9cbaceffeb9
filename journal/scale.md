# What 1,000 nodes cost

Unless a row says otherwise, runs had 5 x 200 nodes on ten 8-core virtual machines, `churn.json`'s traffic with no faults, and 15 s on the
clock. Each is one run. [docs/scaling.md](../docs/scaling.md) has the current figures.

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

## Idle nodes

We guessed that the planner, which walked 1,024 shards five times a second, was the idle cost. It was under a tenth of it. The rest is
timers, of gossip, the store and the runtime, at several context switches each. An idle node now plans once a second, and gossips at half the usual pace. The median was 0.85% of a core with 100 nodes to a machine, and is 0.51% with 200.
