# Credits between nodes, and nodes that come back

## The problem

At `b39d9fb` the flow between nodes fitted an overload of the CPU, and nothing else. `restart-in-turn` and `disk-bound` collapsed.

We ran them on a throwaway build that logged, twice a second, each loop's time by kind of message, its lag, backlog and work in flight.
Nodes had two cores each, notes were opaque, and the machine was shared. Every figure is of one run.

| cause | evidence | guessed? |
| --- | --- | --- |
| **A returning node's debt grew as fast as it was paid.** A lane with a gap dropped every `Append`. | Its lag stayed between 207,000 and 226,000 entries for the 7 s that we read. | Yes |
| **One peer at a time did the reading.** Each lane was asked of its writer, 64 at a time, in the order of the Appends. | Two sources took turns: up to 215 ms of each 500 at one, and about 45 at the other. | No |
| **Batches that it could not sign were each checked from their start, in every round.** | Closing rounds took 80 to 150 ms of each 500. | No |
| A killed node took 3 to 9 s to open its store. | The third operator went down before the second was back. | No. The segments cured it. |
| **A node whose own disk was slow left out all its peers.** Its probes wait for its own fsync, so all looked a second late. | In `disk-bound` the lag grew to 13,000 entries with no fault. Each gap then needed round trips of a second. | No |
| **Work in doubt was written again,** by clients and by stand-ins. | 8,177 answers of "in doubt". | Yes |
| Single transitions of several MiB | 3 to 8 MiB in flight at a node with 0.3 of credit. Clients' windows now bound them. | No |

## The design

[Flow control](../docs/internals/flow.md#between-nodes) has the rules. The receiver grants what it finished in the last 150 ms, so by Little's law
the queue is that long, wherever it is. Both counters are running totals, as in QUIC, so the sender keeps no list of its work.
Pages are charged to the same account.

Deleted in `5fa6e3a`:

- The echo window, its slack and the withdrawal of that, its allowance, its drain, and the rule that writes at the majority gate shut it.
- The caps of 16 and 64 MiB on unanswered notes. The bound is now four times the credit.
- The window of pulls that fitted itself to the pages' size, its shares, and the dealing of lanes to sources at random.
- Pages that left ahead of the fsync to stay in order with Appends. A run past a gap is kept, so order no longer matters.

## Each rule's gain

The first four rows are of real nodes, and each adds to the one before.

| change | workload | before | after |
| --- | --- | --- | --- |
| Runs past a gap are kept, and all prompt peers serve | `restart-in-turn`, old store: lag after 7 s; notes never acknowledged | 207,000; 55,542 | 77,000; 4,401 |
| Credit alone, with a peer left out at four times its credit | `disk-bound`, old store: acknowledged | 45% | **31%** |
| Left out only if also a second later than the majority; no second write of a retry | The same, cut to 25 s: saved a second from 15 s on | 2,500 without credit | 4,300 |
| All of this, on the segments | `restart-in-turn`: worst window | over 1% never acknowledged | 43 ms |

The rest are of the simulator, with the one rule taken out.

| rule | measured by | without | with |
| --- | --- | --- | --- |
| A retry is not written again | Scene `disk-bound`: time to recover | 9.4 s | 7.2 s |
| A peer with gaps does not set the pace | The same; and the worst second's p99 | 9.4 s; 10.7 s | 7.2 s; 5.9 s |
| Unanswered notes count against the credit | The same | 8.2 s | 7.2 s |
| An answer lets writes in for as long as the next takes | Fsyncs of 200 to 400 ms at all five: the slowest note | 1.12 s | 0.81 s |
| A lane comes in a series of pages | Round trips for 3,000 runs | 27 | 14 |
| Overdue credit is asked for | One lost answer | It waits for the next gossip. | Back within 250 ms |

The pages' share by the majority's backlog went too. It showed nothing in these scenes. It had [gained on real nodes](lost-operators.md#each-changes-gain)
when a run cost 38 µs to read, but from the segments a whole budget is under a fifth of the loop. And far links always show some backlog, so in `two-ailing`
it halved the pages, and two nodes were level only 17 s after their faults had ended. Gossip that is rarer under load stays, and has not been measured alone.

Two later changes, on real nodes:

| change | workload | before | after |
| --- | --- | --- | --- |
| Pages get the whole budget | `peak-two-lost` at 50,000 notes/s: the two nodes are level after; worst window | 10.8 and 8.4 s; 191 ms | 8.6 and 5.8 s; 158 ms |
| Credit for two round trips, and not one (`33ad1d2`) | `far-apart`: worst window. The first run had two cores a node, and the second 22 cores in all, so they do not compare. | 17 s, and often out of credit with loops a third busy | 340 ms |

With that credit, the scene `disk-bound` failed: its worst 2 s saved 327 notes a second, where it needs 328. Other draws of it failed too,
also before the change. Twelve draws of each remedy:

| credit | worst 2 s over best 2 s: least, mean | draws under 0.8 | notes/s |
| --- | --- | --- | --- |
| Two round trips, and 128 KiB added | 0.72, 0.84 | 3 | 390 |
| One round trip, and 128 KiB | 0.74, 0.87 | 2 | 390 |
| The second round trip only on far links | 0.75, 0.85 | 3 | 390 |
| **Two round trips, and 96 KiB** | 0.82, 0.88 | 0 | 386 |

Five senders' 128 KiB are 156 ms of that disk, which doubled the queue. The cost on disks with slow fsyncs has not been measured.

## Where the workloads stand

One run each, with opaque notes, on two cores a node unless it says otherwise. None had a violation.

| workload | commit | result | goal |
| --- | --- | --- | --- |
| `restart-in-turn` | `bdd222f` | Worst window 66 ms. Ready 2.4, 2.5 and 3.4 s after the process began. | 150 ms; 3 s, **missed** once |
| `overload` | about `33ad1d2` | All acknowledged, and a p99 of at most 52 ms from 20 s on | Met |
| `far-apart`, on 22 cores | about `33ad1d2` | Worst window 340 ms, and at most 139 ms from 32 s on. Level after 27 and 19 s. | Met |
| `two-ailing` | `bdd222f` | All acknowledged. Worst window 601 ms, and a stall of 3.8 s. | 300 ms and 1 s: **missed** |
| `ailing-needed` | about `33ad1d2` | All acknowledged in the end, but about 1,000 a second while the operator was cut off, and none for 3 s | **Missed** |
| `disk-bound` | `5fa6e3a`, before clients' windows counted bytes | 71% acknowledged, at 4,200 a second after the burst. It fell to almost none in the last 5 s. | **Missed** |

## The rivals

The echo window, which the sender works out by itself, is `host/flow.go` at `b39d9fb`. It estimates the same rate. But it has one window for the
majority, so it cannot pace one peer's pages, and its base round trip rose with a standing queue, which is why it needed a drain.

The variants below were tried on links of 7 Mbit/s that carry 500 notes a second, at five times that load, and on slow fsyncs.

| variant | saved in each of three seconds | slowest, s | saved of 500 on slow fsyncs |
| --- | --- | --- | --- |
| 200 ms, with a floor of 256 KiB | 387, 569, 345 | 1.10 | |
| 200 ms, with a floor of 128 KiB | 461, 406, 364 | 0.56 | 413 |
| 200 ms, and 64 KiB added | 487, 464, 565 | 0.66 | 248 |
| 200 ms, and 128 KiB added | 463, 494, 431 | 0.79 | 424 |
| **150 ms, and 128 KiB added** | 437, 590, 493 | 0.60 | 418 |
| The same, and never less than an even share of all that the peer finished | 434, 624, 488 | 0.61 | 447 |

With a mere floor, we think that the weaker direction of a link sinks to it, since its answers queue behind the other's data. The even share gained nothing clear, and went.
These variants were a line or two each, and were not committed.

## What failed

| option | result |
| --- | --- |
| Leave a peer out by its credit alone | One large transition overdraws the slowest two of five equal disks. They then have gaps, and cannot sign. |
| Leave it out sooner, after two round trips and 150 ms | Scene `two-ailing`: a worst second of 578 ms, against 414. |
| Serve first the lanes that batches wait for | Scene `ailing-majority`, four seeds: no gain. |
| Sign for a run past a gap | On paper only. A reader would have to wait for a gap that may be on no live disk. |

## What is left

[laggards.md](laggards.md) has since dealt with a majority that needs a peer with a debt, and with the loads that did not recover.

- Far from its peers, a node takes tens of seconds to be level under the peak. We have not traced that since the pages got the whole budget.
- A lossy link looks like a queue, and a disk whose every fsync is slow does too. Both get less credit than they could use.
- Calls that a node forwards to a sibling are not charged to any credit. The sibling declines them at twice its own.
- Old lanes are not retired. A replica that forgot an empty lane would learn it again from any peer, so all five must agree, and a restored disk must not undo that.
