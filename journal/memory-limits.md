# Keeping nodes and desks within their memory

Testers showed three ways past a limit: [a catch-up](bugs/catching-up-passes-the-memory-limit.md), [many loops](bugs/loops-outgrow-memory-mib.md) and [a payout file](bugs/largest-payout-file-overfills-a-desk.md).
All figures are from three shared cores, with `GOMEMLIMIT` in place of a container. No real container was used.

## A catch-up

An empty node fetches 900 MB of notes. This is its peak of anonymous memory in MiB, for each run.

| | limit 128, memos of 250 KB | limit 256, the same | limit 128, memos of 1 KB |
| --- | --- | --- | --- |
| Before | 162, 157 | 209, 239 (283 to 316 on seven cores) | 143 |
| Grants from one account | 115, 122 | 195, 205 | |
| And smaller kept buffers | 108, 120, 107 | 193, 196 | 118, 122 |

The first plan was one account of bytes for every queue, in place of the tenths of `Host.Fit` and `queueBytes`. The heap profile showed that none of those queues was full.
The memory was the peers' frames, and their copies in the layer, the draft and the log's frame. What bounded those was the credit, and only by the *sender's* memory: 16 MiB for each of four peers.
So the account is where the bytes are let in, in the grants. That needs no lock, and cannot deadlock, since a sender adds its least credit to any grant.

The account is a 24th of a loop's part of the limit. With 1.5 GiB a loop that is as much as four peers can use, so larger nodes notice nothing. The catch-up with 128 MiB took 7 to 16 s with it, and 8 to 24 s without.
A small node that is far from its peers takes less in a round trip. That was not measured.

**What is left.** The clients' queues, the links' outboxes and the runs past gaps still have a tenth each. They can add up if several overloads meet, which no test has shown. One account for those needs a rule for who gives way.
With 128 MiB the margin is thin, since the program's own pages come on top of these figures, though the kernel can drop those.

## Many loops

40,000 wallets get notes and collect them. This is the peak in MiB, with the program's 48.

| `memory_mib`, loops | caches for at least 128 MiB | caches for the loop's share |
| --- | --- | --- |
| 128, 8 | 191 | 156 |
| 128, 4 | | 140 |
| 256, 8 | | 260 |

Fitting the caches was not enough for 16 MiB a loop: each has a store, and tables by shard, of about 4 MiB. To demand 128 MiB a loop would have stopped nodes that work.
So the caches shrink to 32 MiB, and a start refuses less. The 140 is within the 15% that the known issues admit.

## A payout file

The largest file took a desk to 2.4 to 2.7 GiB, about half of it garbage. To parse it as a stream would, by arithmetic, still leave 0.9 GiB live while the rows' slice grows, and so nearly 2 GiB of heap.
A limit on the heap holds for every cause, and for tellers and banks too. So the program sets one for all commands, at three quarters of its limit. The same file then took 1,581 MiB.
That cannot help where the live rows do not fit, so a desk with under 2 GiB lowers the file's limits in proportion.

## A token's allowance

Each loop gave a token 64 MiB a second of copying. To divide the rate by the loops would slow a desk's reads, which all go to one. A shared table needs a lock and a common clock in the Core.
So a loop tells the others of each charge, as input. Only calls that copy over 64 KiB are charged, so that is rare.
In a trial on a node with two loops, a token that flooded one was told to wait in 2,253 of 3,520 calls to the other.
