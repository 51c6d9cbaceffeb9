# A payment's hops between far operators

This follows [where the time goes](where-the-time-goes.md), where a root took 408 ms and a write 75, against floors of 25.

**The runs** have that shape on one shared machine: two nodes of four loops an operator, 5 to 25 ms apart, on 14 cores, with the data in memory. They are cut to 24 s, 6,000 real wallets on open connections, 2,500 payments and 1,000 polls a second.
One operator is killed at 9 s and one frozen at 10. Each column is one run, and times are medians of 130 to 420 purchases.

| ms, with two lost [and with all five] | before | a read in one round trip | that, and longer turns |
| --- | --- | --- | --- |
| Receipt | 49 [40] | 40 [31] | 43 [36] |
| The teller's commit to the shop's signature | 64 [56] | 52 [45] | 50 [43] |
| The shop's commit to a root | 354 [312] | 177 [153] | 182 [179] |
| Settling's p99, over the whole run | 848 | 578 | 594 |

Nothing here was aimed at the first two rows, so they show how far runs differ. The middle build also has the later changes to admission.
Two earlier runs gave the load only 4 cores. It also emulates the distances, fell 190 ms behind, and made receipts take 126 and 183 ms. They say nothing of the nodes.

## Roots

Most of a root's time was in reading it. A read chose its root, then asked a majority for the roster, and then for the reader's key. So the root was two round trips old when it left, and the next read began that much later.
The three now run together. A read that begins after a removal or a recovery is still denied. One that was under way may return a root that was published just after it, as a read of a chain already could.

In the simulator, six desks committed without pause, and a reader paused 20 ms between reads:

| median ms to a root; proposals sent | 24 ms apart, all five | two lost | 84 ms apart, two lost |
| --- | --- | --- | --- |
| Before | 218; 624 | 224; 238 | 636; 270 |
| **A read in one round trip** | 134; 632 | 134; 256 | 384; 288 |
| Longer turns | 214; 452 | 226; 240 | 642; 124 |
| Both | 140; 456 | 144; 238 | 390; 124 |

**A wrong guess** was that rival proposers cost the time. A turn of 20 ms is shorter than a proposal's way, so they do collide. But each retry also brings newer heads.
Turns of two round trips, with none for an operator that is gone, save up to half of the proposals and no time. They may pay where nodes are full, which was not measured.
[That patch](hops-turns.patch) applies to the commit that adds this entry. It also lets headers leave ahead of their round.

**What is left,** by reading: a busy chain's owner announces its commits every 50 ms, roots are at least 50 ms apart, and a proposal and a read take a round trip each. Half of the reader's cycle is added.
The next steps are a read that waits for the next root, and an owner that announces just before each fold.

## Writes and packets: measured, and not shortened

With two lost a write took 40 to 49 ms, where the distance is 22 and the tick 1.3 ms. A teller's commit, which nobody forwards, took 38 to 43. So forwarding and the wallet's own work are about 5 ms.
The other 16 to 20 are the ticks, the rounds at both ends and the emulated line, which were not told apart. The 75 ms of the large run did not show here, so its tunnels and withheld cores are the likely cause of the rest.

A throwaway build counted a survivor's envelopes, at only 2,500 payments a second:

| envelopes a second, from one node | | of which |
| --- | --- | --- |
| To other operators, with a round | 2,960 | 900 hold only news of batches, 180 nothing, and 150 only a delivery. |
| To them, ahead of a round | 1,420 | All are writes. |
| To its sibling | 1,030 | 700 are forwarded calls and their answers. |

Links carry data one way, so TCP adds bare acknowledgments: 0.4 for each packet on links with heartbeats, and 0.8 on those without. Heartbeats themselves are 3%.

So the count follows the rounds, and not the payments: each of the eight links to other operators carries 370 rounds a second. Dropping news would save a sixth at this rate, and should save less at a higher one, where rounds have other mail.
What would halve it is one two-way connection for each pair of nodes, written once a tick for all their loops. A tick that grows with the distance would too, at about three ticks more for a write. Neither was built.

## Moves after a return

The large run's logs show new pins about 110 s in, first at an operator that had just returned, and different ones 15 s later. A node that catches up has no clients and drops transitions, so its load is not what it will be.

- An operator now forgets its load while any of its nodes lags.
- A node that lags takes no shard for a pin. It still relieves one that retires.
- A shard that comes for a pin makes its next holder unready only once the old one has stopped serving it.

Halting while any other operator lags was rejected: one slow disk would end all balancing. The planner's tests cover the first two rules. The large run was not repeated.

A scrape of `/metrics` asked every operator, and waited 0.9 s for one that was lost. It now leaves out those that the node already misses, whose gauge is 0 whatever they say.

## A second look at push and the returns

- Two new scenarios in the simulator found no fault. One cuts a follower's eight links in all 256 ways, and it gets its note or is sent away within a second. The other wipes its peers two at a time.
- The independent check ran all its local faults for 540 s, with loops of 3, 1 and 2, at 150 notes a second. It found no loss and no wrong answer. It has no one-way cuts.
  **Three limits on stalls failed,** all from one spell during a key's rotation: two desks stood for 11 s, and a gift took 28. The run was at the lowest priority on four cores, under a load average near 300. That is the likely cause, but no quiet run has shown it.
