# Where the time goes

**The question.** Do real visiting wallets get 40,000 payments a second on 16 cores an operator, with two operators lost, now that nodes have many loops? If not, what binds?
One machine cannot say, since the load alone needs over 100 cores.

**The answer is no.** The network carries 10,000 a second, and misses the target's times even then. 15,000 is its edge: one run carried that for 15 s with queues of a second, and another collapsed. A collapse lasts when the load falls.
The loops do not bind: they are a third busy. Packets bind first, then the slowest of the surviving machines. And nothing keeps new orders from starving the tellers.

## How it was measured

The programs are those of 462fc68f, so visits still use TLS. An operator is two machines of 8 cores, with 4 loops each, and operators are 5 to 25 ms apart. The load has 14 or 16 machines of 8 cores.
The traffic is that of `real-day-short`, with its 4,000 polls a second at every rate and its 20 absent desks.

- **Every run is cut,** to 95 to 150 s and to 100,000 wallets (200,000 in the first staircase). The whole ten minutes would not finish. Each figure is from one run.
- The machines are virtual and share their hosts, which withheld a core of each on average, and up to 4.7 of some. Their network is a tunnel with a round trip of 2 ms, which runs on their own cores. So the rates are lower bounds.
- Times are of one payment in 32, by [`--hops`](../workloads/README.md#a-payments-hops). Clocks drifted by up to 2 ms a minute, which was measured and taken out. Here "sent" is an order's last sending, and now it is the first. They differ only for an order that was sent again.
- Shares of time are from `/proc` and the nodes' metrics, read each second.
- The checker found no violation in the two runs that were drained, with 11.5 million notes. The three that collapsed were stopped, and are not checked.

## The time taken, beside the limit

| with two operators lost | measured | the limit | times the limit |
| --- | --- | --- | --- |
| The most payments a second that it carried | 15,000 | 67,000 | 4.5 |
| So the 4.8 million payments of a peak, which are due in 120 s, would take | 320 s | 72 s | 4.5 |
| An operator's CPU for a payment, at 15,000 a second | 560 µs | 240 µs | 2.3 |
| A typical receipt, at 10,000 a second | 113 ms | 29 ms | 3.9 |
| A typical verdict | 335 ms | 58 ms | 5.8 |
| Until the shop has typically committed | 439 ms | 83 ms | 5.3 |
| Until a root has typically settled it | 859 ms | 108 ms | 8.0 |

**The limit of the rate** is 16 cores that do only what this design cannot leave out, at the costs in a survivor's profile. A connection takes 187 µs of cryptography and 193 µs of system calls, and a payment 106 µs of the loops.
A payment brings 1.05 visits at the peak, and each of three operators gets a third. That makes 240 µs, or 9.6 cores at 40,000. A cheaper visit or a cheaper loop would raise this limit. Disks and bytes are far from theirs, at 60 MB/s a node each.

**The limit of a time** is its round trips. A write is 2 ms to the node, 22 ms on average to the farthest survivor, and a sync of 1 ms. Connecting is two round trips, and handing a note on is one. With all five operators a write needs 14 ms.

## The rates

Times are the p50 and p99 in ms, from when a purchase was due. Purchases are 60% of the payments. Cores and packets are a surviving machine's.

| offered | operators | verdicts a second | receipt | shop has committed | node's cores | stolen | tunnel's thread | packets a second | dials a visit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000 | 5 | 6,100 | 49; 327 | 240; 515 | 3.0 | 1.1 | 78% | 48,000 | 1.0 |
| 15,000 | 5 | 9,000 | 77; 1,327 | 407; 1,931 | 3.6 | 1.2 | 78% | 55,000 | 1.0 |
| 40,000 | 5 | 640 | 10,614; never | never | 3.1 | 1.5 | 94% | 115,000 | |
| 5,000 | 3 | 3,000 | 81; 259 | 316; 638 | 3.0 | 1.1 | 73% | 41,000 | 1.8 |
| 10,000 | 3 | 5,900 | 113; 494 | 439; 1,087 | 3.4 | 1.1 | 77% | 59,000 | 1.9 |
| 15,000 | 3 | 8,500 | 321; 2,049 | 1,530; 4,950 | 4.2 | 0.8 | 92% | 96,000 | 3.0 |
| 15,000, the other run | 3 | 2,700 | 5,716; never | 95,000; 188,000 | 4.2 | 1.0 | 97% | 124,000 | |

- **The peak of `real-day-short`** collapsed within 5 s, long before its faults at 40 and 46 s. It fell to 5,000 a second at 60 s, and the operators returned at 90 s. At 100 s there was still no verdict.
- **Half as much again as 10,000** ended with its cause once: times were back within 5 s of a fall from 15,000 to 5,000. The other run began that step with a teller behind, and collapsed. It went on up to 40,000, and had not recovered after 30 s back at 10,000.
- **Four machines an operator,** with 4 cores for each node, double the tunnels and keep the cores. With two lost, receipts then took 78; 171 at 10,000, 109; 469 at 15,000 and 301; 2,377 at 20,000, where queues grew. It collapsed at 25,000. So that shape gains about 5,000 a second, and the tunnels are not the only limit. Its hosts also withheld less: 0.4 cores of 6.

## A purchase's hops

At 10,000 a second, with two operators lost. The first four columns say when that share of the purchases had come so far, in ms from when they were due. The next two are of the hop alone.

| hop | half | 90% | 99% | the last | typical | slowest 1% | typical with all five | limit | the last were |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Connected, and the order is sent | 27 | 92 | 367 | 1,203 | 27 | 367 | 13 | 4 | On two of the 14 load machines, in 60% of cases. Their hosts withheld 1.2 and 3.4 cores. |
| Receipt | 113 | 215 | 494 | 1,376 | 75 | 282 | 35 | 25 | Anywhere: a write waits for all three survivors. |
| The teller has read it, and signed | 169 | 308 | 582 | 1,468 | 50 | 268 | 25 | 2 | At three of the eight tellers, in 74% of cases. |
| The teller has committed | 243 | 432 | 806 | 1,591 | 70 | 290 | 44 | 25 | At three tellers, in 78%. |
| Verdict | 335 | 553 | 959 | 1,660 | 80 | 267 | 43 | 2 | On the same two load machines, in a third of cases. |
| The shop has read it, and signed | 382 | 596 | 991 | 1,691 | 126 | 344 | 75 | 2 | At one shop in 38%, and not the busiest. |
| The shop has committed | 439 | 666 | 1,087 | 1,751 | 53 | 154 | 31 | 25 | At that shop in 24%. |
| A root has settled it | 859 | 1,141 | 1,613 | 2,253 | 408 | 713 | 244 | 25 | Anywhere. Its reader pauses for 20 ms. |

The verdict's and the shop's hops both begin at the teller's commit. A payout is acknowledged in 66, 122, 300 and 632 ms, and its wallet has read it in 470, 778, 1,274 and 2,062, of which 250 are the wallet's own wait.

## Phases across machines

That run had 1,599,024 payments in 150 s, and acknowledged all. Times are in seconds.

| phase | half | 90% | the last | why the last were last |
| --- | --- | --- | --- | --- |
| The four returned nodes are level, after their return | 8.7 | 11.7 | 11.7 | A fault: two had been killed, and took 3 s to start. |
| Every payment has its outcome, after the clock's end | 1.9 | 1.9 | 1.9 | The load machines wait for each other. |
| Desks and tellers have been quiet for 2 s | 4.2 | 5.0 | 6.6 | More work: both late machines ran a teller, and one the busiest shop. |
| The absent desks have emptied their mailboxes | 10.2 | 12.2 | 12.5 | More work: the last eight ran the tellers, and six of them two absent desks. |
| Every wallet's mailbox is empty, and its chain read | 26.3 | 26.9 | 27.3 | They wait for each other. |
| The treasury is audited | 44.5 | 49.2 | 49.6 | Slower machines: the last three had 1.2 to 3.4 cores withheld during the run. |

The return is the worst 5 s of that run: receipts took 258; 1,347. The kill cost almost nothing, and the freeze a few seconds at a third more. After the return shards moved by their load, which made returned nodes unready again for up to 15 s.

## What the machines did

Shares of 8 cores, as means over the machines. They are sampled apart, so a row may pass 100%.

| machines | computing | in the kernel, for sockets and disk | sending: the tunnel and its helper | waiting for the disk | withheld | idle |
| --- | --- | --- | --- | --- | --- | --- |
| Nodes, 10,000 a second, all five | 27% | 11% | 18% | 3% | 14% | 29% |
| Survivors, 10,000 | 31% | 11% | 18% | 3% | 14% | 24% |
| Survivors, 15,000 | 40% | 13% | 20% | 2% | 10% | 14% |
| Nodes, collapsed at 40,000 | 28% | 11% | 20% | 2% | 19% | 23% |
| Load, 10,000, two lost | 28% | 8% | 10% | 0% | 12% | 43% |

- **They mostly wait, and for each other.** At 10,000 a node answers a write in 64 to 91 ms. Of that a sync is 1 ms, the wait for admission 0, and the distance 22. The rest is spent between the machines: in ticks, in tunnels, and waiting for a core, as 3 threads of each node do at any moment. These were not told apart.
- Of a node's CPU at 15,000, the workers take 36%, handshakes 23% and all four loops 20%. Across those, system calls are 18% and allocation 8%. The median loop is 35% busy, and the busiest 48%.
- Much is fixed: a node takes 3.0 cores and syncs 1,100 times a second at 5,000, and takes 4.2 at 15,000.
- The load takes 4 ms a payment, of which dialling is 27%. All eight tellers took 1.2 cores at 10,000.

## What stands in the way

1. **An overload starves the tellers, and so does not end.** In the collapse, 7,000 to 25,000 payments a second were still acknowledged, and no purchase got its verdict for a minute. Each of those wallets keeps its socket for 30 s and sends its order again, so nodes stay at their limit of 9,229 clients, which 20,000 open files gave them. Admission does not know that a teller is behind.
2. **Dials and packets.** A visit costs 16.5 packets, 22 with two operators lost, and 31 at 15,000. A node's peers add 26,000 a second. A tunnel's one thread is full at about 120,000, so these machines need visits of at most 11 to 13 packets for 40,000. A dial's head start of 35 ms is shorter than a loaded connect, so slowness makes more dials: 150,000 a second in the collapse, of which 10,500 were accepted.
3. **With three operators left, the slowest machine seems to set the pace.** On four machines an operator at 20,000, nodes answered in 180 to 360 ms and declined hundreds of requests a second, with 1.3 cores idle and loops a third busy. Two of the twelve had 1.7 cores withheld, and synced a third as often as the others.
4. **Handing on.** From the teller's commit to the shop's signature, and from there to the root, are the longest hops. They are also the first to grow: to 1,050 and 1,782 ms in that run.
5. **A list that is searched for each waiting reader.** In the collapse, `OnTip`'s search of a chain's barriers took 28% of one node's loops.

## Faults of the benchmark, and wrong guesses

- A desk paid only the wallets of its own load process. The busiest makes a quarter of the payouts, so its machine would have had 3,500 collections a second on top of its share. Parts now tell each other of payouts. All these runs had that.
- The load warmed new memory, but Go first fills the gaps that the set-up left. So it took 2 to 7 GB of page faults on the clock. On a machine that also had 4.7 cores withheld, that put one teller 47 s behind at 10,000 a second, and with it an eighth of all purchases.
  With the gaps warmed, its memory stays flat. The rows for 5,000 and 15,000 with three operators are from before that, so 15,000 may do better than they show.
- When one part failed in the set-up, the others waited for it for half an hour. They now stop.
- That part failed because a wallet on a starved machine was denied its own token. The likely cause is that a dial's second seed was shown the answer to the first seed's challenge. The client now forgets those answers. It was seen once, and not reproduced.
- `/metrics` takes 0.9 s while an operator is lost, so the first staircase has no figures of the loops.
- I expected the loops or the handshakes to fill the cores. The surviving nodes never averaged over 4.4 of their 8.
