# Where the time goes when the majority needs a laggard

## The problem

With [a vote that needs no past](skipping.md), `ailing-needed.json` still saved almost nothing while operator 0 was cut off. The majority then needs a disk of 3 MiB/s, or a lossy link that carries about 1.6 MB/s from each peer.
A throwaway build logged, twice a second, the bytes of each kind of message to each peer, and every attempt and answer of every desk. The link was full. But less than half of what it carried was new writes.

## What the trace showed

| found | done |
| --- | --- |
| Writers began new lanes four times in 5 s, for any batch that was 1 s late, and left out the very peer that was signing. | A node knows which laggards have missed nothing of its new lanes. Only those set the pace, and they are not left out. |
| New lanes put all open batches in doubt, and their senders then shunned the two operators that could serve. | The batches are written again. |
| Just when the laggard had credit, the healthy peer was the pacer, so pages took all of that credit. | Pages give way whenever the majority needs a laggard, and nearly stop while writes wait. |
| A proposal for 60 desks is 60 KB. Roots took a fifth of the link. | They wait. |
| The slow disk paused for up to 4 s. Runs kept past a gap were all stored in the round that filled it. | They are background work. Pauses of 1 to 2 s remain, and were not traced. |
| A desk's transition was refused after 1 s, with its whole pipeline, and the desk then paused for over 1 s. That was most of its stall. | A pipeline that moves is not refused, and the pause is 0.1 s. Newcomers no longer pass every desk. |
| A laggard has no writes, so it told of no delay, and desks moved to it. | It tells of 1 s. |
| Tellers consumed nothing for 10 s. The last runs of the old lanes were on two live operators, and a fetch waits at such a run. | The reader's replica writes them again. |
| A teller's routine reads of other chains were refused with the polls, and that shut its client's gate to its own mailbox too. | A mailbox's next page passes that gate. |

## Each rule by itself

These are single runs on four cores, with opaque notes at 13,000 a second and the workload's faults, from 11 to 22 s. Each row but the first two takes one rule out. Two runs with all rules saved
3,669 and 4,045 a second, with longest stalls of 6.4 and 3.6 s, so **most rows are within the noise.** The branch `try/laggard-switches` has the switches. It also gives transitions a patience of 2 s, which was not kept.

| without | saved a second | payments a second | a desk's longest stall, median | and worst |
| --- | --- | --- | --- | --- |
| all of them, on a busier machine | 1,669 | 729 | | 10.7 s |
| none | 4,045 | 1,409 | 2.3 s | 3.6 s |
| roots that wait | 3,083 | 1,114 | 3.1 s | 7.0 s |
| kept runs as background work | 2,896 | 979 | 3.6 s | 6.7 s |
| holding a spare laggard to twice its credit | 3,806 | 1,254 | 2.5 s | 5.1 s |
| keeping both laggards in | 3,441 | 1,235 | 3.2 s | 4.8 s |
| writing open batches again | 3,359 | 1,053 | 2.7 s | 4.9 s |
| pages that nearly stop | 3,264 | 1,152 | 2.8 s | 5.5 s |
| a laggard's delay | 3,276 | 1,144 | 3.1 s | 5.6 s |
| the pipeline's patience and short pause | 2,969 | 1,011 | 4.2 s | 6.9 s |
| smaller transitions behind a queue | 3,555 | 1,535 | 2.9 s | 4.7 s |

The run without the rule for newcomers was starved of CPU from its first second, and says nothing.
`ailing-purchases.json` at a quarter of its rate credited 20 purchases a second without the last two rules, 113 to 220 in three runs with the first of them, and 206 with both.

## At full size

One run each, sealed and unpinned on 32 cores, with no violation. "Before" already votes without the past. The host held the cores back for 13 and 16 s in all in the first pair, and 24 and 2 s in the last.

| from 11 to 22 s | goal | before | after |
| --- | --- | --- | --- |
| `ailing-needed.json`: saved a second | 2,400 | 225 | 1,517 |
| seconds with no payment | 0 | 6 | 3 |
| the busiest chain's stall | 2 s | 11.0 s | 12.6 s |
| `ailing-purchases.json`: purchases a second | 500 | 74 | 201 |
| seconds with no payment | 0 | 0 | 0 |
| the busiest chain's stall | 2 s | 4.7 s | 2.0 s |
| the longest stall | | 12.6 s | 6.4 s |
| `two-ailing.json`, the whole run: worst window | 300 ms | 243 ms | 229 ms |
| the longest stall | 1 s | 0.44 s | 0.39 s |

So **the goals for a needed laggard are missed.** The full size was not traced. In that run of `ailing-needed.json` the network was already seconds behind before the cut, which `two-ailing.json`, with the same faults until then, did not show.
A desk that is behind signs transitions of up to 1,024 payments, and one of those is many seconds of its fair share.

By estimate a purchase moves 3.4 KB, since its outputs travel in the teller's transition and again as notes. With the payouts, 500 a second would take four fifths of the lossy link.
So orders would have to be admitted only as fast as tellers finish them, and nothing does that.

## Wrong guesses

- That the queue to a slow peer was the cause. Bounding it by the peer's rate gained least of all, as it had twice before.
- That a fetch's lanes should be sent first, like a chain's head. That wait grows with the time for which the laggard was behind, so it was not built.
- Load seed 1000 took over 10 s to recover with these rules, 1 of 250 loads. Another change then drew all seeds anew, and it was not traced.

## A third try, which failed

A throwaway build logged every desk's attempts, answers and moves, on two fifths of `ailing-needed` with opaque notes, on six shared cores.
Two runs had longest stalls of 15.3 and 6.1 s. The median desk's longest was 4.4 and 3.1 s. The stalled request waits in two places.

- **In the admission queue of a healthy operator.** Together they commit 45 to 90 transitions a second, and 60 desks with two each take turns. A turn and its commit take 2 to 4 s. So no routing reaches the goal of 2 s.
- **At the lossy operator,** in five of the seven longest stalls of the first run. It admits the transition, and gives up after 3 to 4 s. If it then says "busy", the desk tries there again.
  Desks go there when its delay is briefly the shorter, when their own is cut off, or when they shun their own, as refused reads make them do.

| tried | longest stall of a desk | saved a second |
| --- | --- | --- |
| On real processes, one run: leave an operator that admitted in vain, and stay longer at one that keeps the turn | 9.9 s, which is within the noise. The median was 3.4 s. | |
| The scene `ailing-needed` with 60 desks, 1,000 notes a second of 4 KiB, and faults 5 s longer; four seeds, unchanged | 2.4, 3.5, 11.5, 2.5 s | 936, 910, 827, 870 |
| There, a transition shrinks in proportion to the time that the last one took | 2.3, 2.7, 10.8, 2.6 s | 805, 828, 837, 907 |
| The same, with only one in flight from a turn of 1 s | 2.9, 3.7, 11.4, 3.6 s | 834, 751, 811, 819 |

None was kept. Staying longer was also a wrong guess: refusals that come a second apart do not add up to the 2 s after which a client leaves.
Seed 3 of that scene repeats the long stall exactly, and was not traced. It is the place to start.

Seed 56360 is unchanged. Its five wallets hold notes for up to 14 s, and the network saves about 140 a second of them while the backlog drains.

## An older stall that the new schedules found

In seed 9169 a restored disk brought back a move's ticket, after its node had claimed that shard. The node would not claim again, since it had a ticket and its source was frozen. Nor would it move, since the table named
it as the holder. Only two operators voted, so no grace ran, and the shard stayed vacant. Such a ticket now counts for nothing after 10 s, and the node claims as it would without one.
