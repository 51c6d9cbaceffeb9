# Fewer bytes between nodes

**The problem.** On [separate machines](where-the-time-goes-2.md) the network filled before the cores. A payment was 16 KB between peers, and each pair of loops wrote to its own socket.

**The result.** A payment is 40% fewer bytes between peers, and a node with three loops writes to them a third as often. The aim was half the bytes. CPU and the disk hardly changed.

## Where the bytes were

A build with counters ran `wallets-two-lost` with real clients and one loop a node. It was cut to 22 s, 20,000 wallets and 12,000 payments a second. Bytes are for one payment, over all nodes, without TLS. Each is one run.

| between peers | five up | after | three up | after |
| --- | --- | --- | --- | --- |
| `Accept`, of which outputs were 5,430 with five | 6,916 | 6,214 | 3,916 | 3,597 |
| `Append`, likewise | 6,860 | 1,373 | 3,609 | 731 |
| `Commit` | 751 | 657 | 228 | 185 |
| Roots | 513 | 350 | 283 | 172 |
| `Vote`, `Held` and `Stored` | 593 | 527 | 244 | 222 |
| Reads' barriers, feeds and the rest | 485 | 446 | 293 | 263 |
| **All** | **16,118** | **9,567** | **8,573** | **5,170** |

| not changed | five up | three up |
| --- | --- | --- |
| To clients: pages 2,720, receipts 460, headers 250, history 180 | 3,640 | 3,830 |
| The log: arriving notes 8,440, outputs 6,870, transitions 2,190, chains' records 1,660, roots 680 | 20,590 | 13,290 |

A payment has 1.95 outputs of 697 bytes, of which 564 are sealed, and 0.6 orders of 580. With three up, `Accept`'s outputs are half what they are with five, so a lost operator is sent none.
Padding is 1% of the log. With five up, 6,800 of the bytes between peers are sealed notes, orders and changes that must cross once. So the floor is near 7 KB unless the seals shrink.

## The options

| option | finding |
| --- | --- |
| An `Append` names outputs, and the peer looks in its store | Not built. A miss needs a new rule and a round trip, and with several loops the output is mostly in another loop's store. |
| **Both ends of a connection recall what it has carried** | Chosen. It cannot miss, and no rule of the protocol changes. It needs one connection for all of two nodes' loops. Outputs save 5.4 KB, and hashes and addresses 1.1. |
| The same for epochs | Kept. After a catch-up each takes 9 bytes, which by count adds 1 KB to a payment once all five have. It was not measured by itself, since a new network's epochs take one byte. |
| The reader skips the hash of an output that it recalls | At most 1.5% of CPU, and a run would have to carry a flag that it is trusted. Dropped. |

A busy link now writes once a tick. These ran the thin load at 20,000 a second, with three loops a node:

| in all | five up | after | three up | after |
| --- | --- | --- | --- | --- |
| Writes to peers a second | 25,400 | 10,900 | 9,500 | 3,400 |
| Bytes a payment | 13,900, in a run that fell behind | 9,600 | 8,400 | 4,800 |

With one loop the writes did not fall: 10,300 and 10,000 with five up, and 2,800 and 3,400 with three. Packets on a real network were not counted.

## What it costs

- **An operator with several nodes gains less.** An output whose mailbox is on another node than its payer's chain must still cross five links with three up. With two nodes that is half of them, so by count the peers' bytes fall by a quarter.
- **One connection carries what several did.** Linux lets it have 4 MiB in flight. With three up, 40,000 payments a second are 34 MB/s on each, which is near that limit at a round trip of 90 ms. A lost packet also holds up all loops. Neither was tried.
- A loop whose inbox is full holds up the other loops' mail from that peer.

## CPU

Whole runs of `wallets-two-lost` on 32 cores took 421 and 407 µs a payment at 4a9cd4a1, and 406 and 402 at a71a5aca, which has other changes too. **The goal of 350 is missed.**
The host withheld 32 to 102 s of CPU from each. One run of each left notes unacknowledged, so their times compare nothing. The other two had windows of 360 and 617 ms.

The profile is flat: writing to clients is 9%, signatures 9%, reading sockets 7%, allocation 6% and hashes 5%. Much of the rest waits for memory.

| tried | finding |
| --- | --- |
| Signatures by tables that are added eight points at a time, with AVX-512 | 14 µs a check against 24, with 73 keys in turn. Checks fell from 8.9% of a node to 5.9%. **Not kept:** it is our own assembly, and a second copy of code that safety rests on. [fewer-bytes-avx512.patch](fewer-bytes-avx512.patch) applies to a71a5aca. |
| Copying 32 bytes without a call | No gain in coding an `Accept`. |

Rounds still cost as much at a low rate as at a high one. Making them a third rarer between distant operators would save about 2%, by the profile, and was not built.

## The disk

These are whole runs of `wallets-two-lost --thin --rate 40000` with 5 cores a node, on a machine that ran nothing else. All operators share its one virtual disk.

| build | data on | written, MB/s | disk busy | window, ms | purchases' p99, ms | acknowledged |
| --- | --- | --- | --- | --- | --- | --- |
| Before | the disk | 1,060 with five up, 700 with three | 78 to 95% | none: it fell behind after the return | 2,490 | 99.7% |
| After | the disk | 1,010 at first | 92 to 95%, until it collapsed | none: it collapsed in second 8 | none | 73% |
| After | memory | | | **88** | **267** | All |

So the nodes carry the rate, and **the shared disk does not.** Ten writers of synced 64 KiB got 980 MB/s from it, and of 256 KiB 1,850. An operator writes 5.3 KB a payment, of which 4.1 are log.
One run of each cannot say whether the earlier collapse is chance. Whether the log or the segments make the syncs slow was not parted.

| for the log | saving | why not |
| --- | --- | --- |
| S2 on each round | 12 to 14% | About 3 µs a payment at each node. |
| Zstandard across rounds, with two loops | 26% | 8 to 12 µs, a tenth of a node's CPU. |
| An arriving note points to its output in the same log file | By count 28% with one loop, 14% with two, 5% with six | Loops share no log. |
