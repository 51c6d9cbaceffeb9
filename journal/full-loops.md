# What binds a node with many loops

[many-loops.md](many-loops.md) ended with two loops doing worse than one at 40,000 payments a second, and with calls declined while cores were idle. This traces that.

## Method

All runs are `wallets-two-lost --thin` on a machine of 32 cores that ran nothing else, with 5 cores a node and 7 for the load. All nodes share one virtual disk.
A **cut** run has 20,000 wallets and lasts 12 s. One operator is killed after 1 s and one is frozen after 2, and neither returns. The shares below are from second 4 on.
Each figure is one run, and every finished run had all payments acknowledged and no violation. The machine's host took CPU from some runs: those that lost over 10 core-seconds have a *.
**Near the limit, equal runs differ by a factor of four,** so small differences in time mean nothing. The shares are steadier.

[full-loops.patch](full-loops.patch) has the counters and the switches. It applies to `108c6074`. The first runs, with 1 GiB a node, were on `4fbabeca`, and the later ones on `e5cd8a0a`.

## Polls were held back on a half-empty node

Admission gave polls, first pages and claims an eighth of the other work once the peers' backlog was 8 ms and the loop was half busy. Both hold on any healthy busy node:
the backlog is the age of the oldest question, and two ticks, a round and an fsync are already 8 ms. This workload's reads need about half as much as its other work.
So the rule acted as a regulator that **kept the loops near half busy.** That is why no node used over 3.3 cores. A wallet that pays from its own balance waits for reads and claims too.
Those are 0.6% of all payments, and in one trace the slowest of each second ended only when the load did. That fits the waits of 10 s.

Now polls give way only once the loop or the node's cores are 85% busy.

| cut, two loops | rule | time that polls are held back | calls declined as busy | collections' p99, ms | window, ms |
| --- | --- | --- | --- | --- | --- |
| 30,000 a second | half busy | 63 to 72% | 194 | 248 | 163 |
| | 85% | 0 to 1% | 50 | 220 | 162 |
| 40,000 | half busy | 87 to 91% | 27,594 | 8,048 | 1,455 |
| | 85% | 0 to 22% | 574 | 514 | 472 |

Raising the backlog's 8 ms to 40 as well showed no gain (2,152* and 833 ms), so it stays.

## A loop refused its mate's outputs

A loop with twice its credit in flight refused the notes that other loops forwarded, as it does a sibling's. Outputs then came again after 0.25 to 4 s, and from other operators too.
With one loop they are never refused, and hold back new transitions instead. Now that holds across a node's loops.
**Wrong guess:** that this caused the waits of 10 s. With two loops it refused at most 31 outputs a second. It matters with more: with four, some loop was that far over its credit 13 to 27% of the time.
Its gain was not measured alone.

## Where a loop's time goes

These are cut runs at 40,000 a second, with 1 GiB a node. The row of one loop has the old rule. The shares are percent of the time, over the three nodes, and they overlap.

| loops | in turns | runnable, with no core | a round is being saved | out of credit | a collection runs | cores used | a node's ack, mean ms | window, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | all | 3 to 4 | 28 to 35 | 5 to 11 | 5 to 8 | 3.1 to 3.5 | 133 to 165 | 620 |
| 2 | 59 to 80 | 16 to 20 | 31 to 42 | 0 to 1 | 11 to 13 | 3.8 to 4.6 | 35 to 42 | 472 |
| 3* | 43 to 66 | 33 to 41 | 43 to 56 | 19 to 24 | 14 to 17 | 4.1 to 5.0 | 105 to 131 | 1,792 |
| 4 | 33 to 51 | 47 to 48 | 40 to 53 | 38 to 45 | 15 to 16 | 4.2 to 4.8 | 165 to 176 | 1,505 |

One loop is full, and it gets by only by declining 49,000 calls: its collections took 11 s. Past two, loops mostly wait for a core. They are 31 to 34% of a node's CPU.
So the default is now **one loop for every three cores,** not two.

With 1 GiB whatever the cores, a node collected its garbage 2 to 5 times a second, and operators could not take turns at that. The default is now **1 GiB for each loop.**
The two defaults were timed only together, on one operator with 16 cores at 70,000 a second:

| loops | GiB | collections a second | cores used | window, ms |
| --- | --- | --- | --- | --- |
| 8 | 1 | 5.5 | 12.1 | 48 |
| 4 | 4 | 0.4 | 9.1 | 28 |
| 6, with other savings since | 6 | 0.3 | 9.5 | 25 |

## One operator alone

These have the new defaults, 10,000 or 20,000 wallets, and last 8 s, or 15 s at 70,000. The runs on 2, 4 and 8 cores shared the machine in pairs.

| cores | loops | offered a second | window, ms | purchases' p99, ms | calls declined | cores used | fullest loop |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 1 | 15,000 | 85 | 244 | 1,851 | 1.7 | 57% |
| 2 | 1 | 19,000 | 182 | 486 | 26,680 | 1.9 | 61% |
| 4 | 2 | 33,000 | 114 | 358 | 1,769 | 3.7 | 65% |
| 8 | 3 | 60,000 | 59 | 215 | 0 | 6.9 | 77% |
| 16 | 6 | 70,000 | 25 | 140 | 0 | 9.5 | 50% |
| 16 | 6 | 90,000 | 45 | 174 | 0 | 11.5 | 64% |

So a core carries about 7,500 a second, and **the cores bind, not a loop.** The limit on 16 was not found. An overload of the node alone is gentle: at 19,000 on two cores, collections wait and payments do not.

## Two operators lost, after these changes

| run | data on | window, ms | purchases' p99, ms | the load's lag at the p99, ms | an fsync's p99, ms |
| --- | --- | --- | --- | --- | --- |
| Cut, 40,000 | memory | **87** | **286** | 19 | 1 |
| Cut, 40,000* | the disk | 1,740 | 3,712 | 399 | 16 to 23 |
| Whole, 30,000 | the disk | 198 | 612 | 23 | 4 |
| Whole, 40,000* | memory | 4,410 | 5,714 | 662 | 1 |
| Whole, 40,000 | the disk | 8,065 | 12,048 | 1,684 | 45 |

**The goal of 100 and 500 ms is missed in whole runs.** Three things stand in the way.

1. **The load is full.** It takes 6.1 to 6.6 of its 7 cores. Whole runs fall behind from their second second, with all five operators up, and the worst acks are of the notes due in seconds 6 to 16.
   They catch up while two operators are lost. Why the start is worst is not traced. Each of the 100,000 wallets then signs its first credential, and the faults add 800 handshakes.
2. **The nodes have no slack.** With two lost each uses 3.5 to 4.6 of its 5 cores. As the store ages, its two loops reach 77 to 90%, and acks take 200 to 400 ms at the p99 even with the data in memory.
3. **One disk serves all operators.** In the whole run an fsync took 45 ms at the p99, and the loops were out of credit 38 to 45% of the time, with over a core idle.

A node's profile at 30,000 is flat. Loops are 34%, writing to clients 11, checking signatures and hashes 13, reading and decoding sockets 12, writing to peers 6, the log 4 and the collector 4.
It uses about as much CPU at 30,000 as at 40,000, since its batches grow.

`versus` on 5 cores a node saved 295,000 notes a second on 2.1 to 2.3 of them. Its fsyncs took 10 ms, and the hottest desks' loop was out of credit. That loop was 57 to 69% busy, and the other 20%. NATS was not run.

## The thin load

It costs 141 µs a payment at 90,000 a second, 153 at 60,000 and 190 at 33,000. So 40,000 leave it under one of 7 cores, and **the room to spare that was wanted is not there.**
Growing a new goroutine's stack for each purchase and collection was 8% of one profile, taken in an overload. The load now keeps its goroutines, and that is gone from the profile.
What is left is the library's own path: reading replies 32%, writing requests 19%, and the callers 24%. System calls are 20% in all, and no other function is over 5%.
With 2,000 connections, each has 20 payments a second, so nothing shares a write. A much cheaper load needs one poller for all connections, in place of two goroutines for each.

## Tried, with no clear gain

| change | finding |
| --- | --- |
| A loop does not yield before each turn | Its wait for a core falls from 20% to 10%, and the workers wait instead. Windows were 407 and 1,717* ms. |
| Writers gather for up to 40 ms, not 20 | Windows were 676 and 1,777 ms. |
| A tick of 4 ms, with three loops | 1,895 ms, against 1,792*. |
| No reading ahead, and reads do not wait out a collection, with three loops | 1,602 ms. |

Workers are unevenly loaded, from 23 to 84%, since peers' links go to them in turn and two operators' links are idle. Moving links between workers was not tried.
