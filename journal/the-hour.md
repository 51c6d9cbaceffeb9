# A share of the real day, for an hour

**Problem.** No run with tellers, tiers and visits had lasted more than a few minutes. `day-share.json` lasts an hour, on 3 cores an operator.

Neither run had the machine to itself. Both had a higher priority than the builds and tests beside them, which shared their disk. So their tails are upper bounds.

## At full size, at f946924: stopped

- The first peak overloaded it, and the backlog had not drained eight minutes later. It had by minute 23.
- A node then held 7.2 GB, and grew by 0.15 GB a minute. Five of them would have filled the disk, so I stopped it. It has no verdict.
- I guessed at a leak, wrongly. [The count](ageing.md) found notes that really waited, and wallets' clearings. By estimate the whole hour needs 11 GB a node, so **leave 60 GB free.** The load takes 47 GB of memory.

## At half the rates, with 200,000 wallets, at fe3f4c2

All 5,061,128 payments were acknowledged, over 6.6 million visits. The checker found no violation in 17 million notes, 30,064 repeats and 2,872 double spends. Its drain and check took 10 minutes.

| p99 of each 30 s, in ms | acks (goal 150) | purchases (goal 500) |
| --- | --- | --- |
| The first peak | 77 to 248, and once 3,187 | 330 to 831, and once 4,699 |
| Between the peaks: the median; the worst | 49; 2,631 | 253; 15,197 |
| The last peak | 44 to 172 | 239 to 529 |
| The whole hour | 201 | 840 |

- **The last peak was no slower than the first.** But the machine was quieter then, so that is weak evidence about age.
- **The slowest purchases came as the 20 absent desks returned,** at 3,000 s. The likely cause is that a new purchase waits behind its shop's 50 minutes of mail. That would miss the goal on any machine.
- The other slow half minutes are not traced. The worst for acks came before any fault, and the rest while the whole test suite ran. The load collected its garbage in 43 of its seconds.
- A node's store reached 4.6 GiB, and fell to 1.8 once the mailboxes were empty. Its archive ended at 2.9 GiB, which is 184 bytes a note with memos. The largest node took 1,282 MiB of memory.
- The nodes used 5 cores in all, or 3,500 µs a payment. At such rates their batches are small.
- The operators voted again 29 and 30 s after they returned in the first peak, and 67 and 73 s in the last. That growth is not traced.
