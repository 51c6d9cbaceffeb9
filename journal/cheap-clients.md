# What a wallet's run costs its own machine

A payment with visits cost the load about 2,250 µs and 160 KB of garbage, which limited every test of the peak.

## Where it went

`visits` was cut to 12,000 wallets, 4,500 notes a second and 15 s, with no faults. The load had 14 cores of a shared machine. Two equal runs took 2,310 and 1,970 µs a payment, so trust the shares.

| part | share of the CPU |
| --- | --- |
| TLS, dials, logins and the token's check, which sealed visits replace | 35% |
| Other signatures: checking receipts and certificates, checking slips, and signing | 7%, 7%, 2% |
| Exchanges for lines | 7% |
| Allocation | 9% |
| Growing stacks | 5 to 6% |
| The scheduler | 4% |

One core takes 18 µs to sign, 52 to check a stranger's signature, 28 with that signer's table, 35 for an exchange and 58 for a new line.

## What was changed

Each gain is read from that part's own line in one profile before and one after, since whole runs differ by more than most of these. The times are µs a payment.

| change | gain | why |
| --- | --- | --- |
| A returning wallet does not check its token | About 100 | It has a pass for that token, so an earlier run has checked it. |
| A writer's loop has a goroutine only while it has work, and `Close` runs it in the caller's | About 40 in the loop's line | A purchase never needs the loop. A process with 100,000 open wallets has no stacks of theirs to scan. |
| Goroutines that sign or open take 32 KiB of stack at once | About 20 | A check's deepest frame made Go copy the whole stack. |
| A short run checks a proof's three signatures together, and makes no caches | About 20, for 9 KB more garbage | Three take about 100 µs together, and 155 apart. A long run has tables, which are quicker still. |
| A look at the mailbox books only the advices that the purse lacks | About 15 | It booked up to 16 again each time. The purse now records that it has them all. |
| Pooled decoders, a list for a wallet's few lines, and no copies of the list of tellers | About 12 KB of garbage | Each was made many times in a visit. |

| the cut workloads, one run each | CPU a payment, µs | garbage a payment, KB |
| --- | --- | --- |
| `visits`, before | 2,310 and 1,970 | 160 |
| With sealed visits, and all the above but the token | 1,870 | 132 |
| With the token too | 1,760 | |
| And with a fetch that skips the advices which the wallet has, among later changes | 1,630 | 130 |
| `wallets-two-lost` with no faults, before (8,000 wallets, 1,500 a second) | | 87 |
| After (20,000 wallets, 7,500 a second) | 1,040 | 68 |

A collection of the load with 8,000 open wallets took 0.7 to 1.2 s of CPU before, and 0.45 to 0.8 after, on four cores that other work shared.

## What failed

- A stack of 16 KiB, the largest that Go keeps ready on each core, gained nothing. A check outgrows it at its deepest frame, and that last copy is the dear one.
- Sharing the network's map of tellers broke the one caller that added to its copy. The long tests found that.
- An exchange by the vector code for Edwards points takes 32 µs against the ladder's 35, and its recipient must first convert the point. The standard library's takes 50.
- The checker's record was left as it is. Its large tables have no pointers already.

## What stands in the way

The garbage was not cut severalfold, and the CPU is not near the 1,000 µs of sockets and cryptography.

| in the run of 1,760 µs | µs | KB |
| --- | --- | --- |
| Curves: about 4 checks, 3 exchanges and 3 signatures | About 480 | 16, which are the library's tables for a batch |
| System calls | 190 | |
| AES-GCM's set-up, at 1.3 KB for each key. Go has no way to use one without the heap. | | 19 |
| Allocation | 170 | |
| The scheduler, mostly looking for work on idle cores | 130 | |
| A connection's buffers, and the pool's state for five operators | | 20 |

The rest is flat: no other line of this project allocates over 2.5 KB a payment, or takes over 1% of the CPU.
The load lets 12 GB of garbage gather, so each allocation misses the caches, and a kilobyte costs about 1.3 µs.
At 68 KB a payment, a whole `wallets-two-lost` makes 31 GB, so its load may still collect once, near the end.
Exchanges four or eight at a time would be the next large step, but no kept Go library has them.
