# A majority that needs a laggard, and what else kept a network slow

This follows [credits.md](credits.md) and [windows.md](windows.md). [The manual](../docs/internals/flow.md) has the rules.

Real runs had five nodes of 2 cores, opaque notes and the load on 8 cores, on a busy machine. Each figure is one run, cut to 6 to 36 s.
A throwaway build logged once a second what each node owed, admitted and wrote. The rest are of the simulator, with one rule taken out.

## A needed peer with a debt

In `ailing-needed.json` the majority needs a disk of 3 MiB/s or a link that loses 6%. We guessed that the lossy link only lacked credit.
In fact it carries about 1.6 MB/s, so both candidates were seconds behind when they were needed. A peer signs a run only once it holds the
lane before it, so neither could sign. The slow disk had also been sent a full second of traffic, which it wrote in one fsync of over 5 s. A node
sent no heartbeats after 1 s of that, and so its peers said "no majority".

| `ailing-needed.json`, each adding to the last | saved a second, from 12 to 22 s | "no majority" |
| --- | --- | --- |
| Before | 1,180 | 4,748 |
| Heartbeats for 10 s of an fsync, more time for a late peer, and the rival credit below | 480 | 0 |
| That credit taken out. The writers begin new lanes, and pages get half of the credit. | 2,040 | 0 |
| A peer is left out sooner, and turns clients away until it is level. | 2,870 | 0 |
| Pages get an eighth while there are writes. | 2,670 | 0 |

The slow disk can take about 3,400. Nearly all that is saved are direct notes: a chain's voter needs that chain's past, so **payments still wait**.

| scene `ailing-majority`, which needs 64 | saved a second, by seed |
| --- | --- |
| Before | 30 |
| All but the last row above | 67, 62, 60 |
| Without new lanes | 46, 60, 68 |
| Without halving the pages' credit | 31, 54, 38 |
| Without pages that fit the credit | 46, 52, 59 |
| With a peer left out after 1 s and four credits, as before | 55, 25, 47 |
| Without staying away from clients until level | 62, 60, 67 |
| All, with the last row above | 78, 63, 74, 86 |

The scene's debt is small, so two rules show only on real nodes. Without new lanes nothing was saved for 3 s, and little afterwards. And a
node that lacked 88,000 entries admitted 7,899 notes in a second, because its slow disk had kept it from finding more gaps.

## Loads that did not recover

Six of 250 random loads needed over 10 s. The times are seconds to recover, on seeds 3840, 5880, 6320, 6920 and 8680.

| rule | why | without | with |
| --- | --- | --- | --- |
| A writer takes the delay after a move for its own. | Its load followed it through all five operators, at a term and a second pipeline each. | 7.6, none, 9.4, 8.8, none | 6.1, 8.6, 6.6, 6.6, 10.1 |
| A payment with too little time left is refused. | A full queue signed each just before its deadline. The writer then stopped to hear it out. | none, 9.9, none, 9.8, none | The same |
| A node declines notes for a sibling that has said "busy". | Refusing them took all of the sibling's time. | Seed 8800: none | 6.6 |

Loads no longer bound a transition's CPU time, since the writer's window does. A seed now fails if it does not recover, or reports a false outage.
The margin is thin. A desk's queue holds 5 s of payments, and in some loads the usual traffic takes 38% of the machines, so a perfect network would need 8 s.

## The closed loop

In `versus.json` the nodes are not idle: each uses 1.6 of its 2 cores, with megabytes of mail waiting. But it was unfair. Every connection offers
as much, so all the excess waited in the clients of the slowest node. And a refusal that emptied a queue looked unforeseen, which left a client
one request at a time for over a second.

| change | ack p99 | notes/s |
| --- | --- | --- |
| Before | 1,486 ms | 278,000 |
| A grant explains the refusal. | 985 and 1,149 ms | 297,000 and 323,000 |
| A backlog overflows to a connected operator with room. | 808 ms | 334,000 |

The rates are within this machine's noise. The goal of 400 ms is **missed**.

## Slow disks

In `disk-bound.json` the disks are always busy. For its first 10 s they write only the log: 770 bytes a note, of which 150 are payments in their transitions.
Then the notes that still wait go to segments, at about 190 bytes for each note saved, and Pebble adds 50. The log keeps 74% of the disk.
So the rate falls from 10,600 to about 7,500, and the worst 5 s saved 6,100. That is 58% of the best, and the goal of 80% is **missed**.
99.3% of the notes were acknowledged. Desks consume several seconds late, and we did not find out why.

## What failed, or was deleted

| option | result |
| --- | --- |
| Credit that the sender works out, and that holds its peak for a second (`afffc37`) | The rival. Queues before slow disks grew from 330 to 500 ms, and two overload scenarios failed. Holding only peaks that met no queue failed them too. |
| Leaving a peer out after 300 ms and twice the present backlog | Equal slow disks got gaps, and `disk-bound.json` fell to 2,500 a second. The backlog is zero just after each answer. |
| Mailbox pages that allow for the operator's delay (`3349a99`) | No gain in `disk-bound.json`. Deleted. |
| Filing a block that is down to a straggler (`15a6e98`) | No gain there either. Deleted. |
| New lanes after 400 ms, and not 1 s | Scene `ailing-majority`, with a quarter for pages: 57 on average, against 67. |
| Always an eighth of the credit for pages | It saved 83 there. But on paper a far laggard would then fetch 300 KB/s from an idle network. |

Not measured alone: the bound of 450 ms on a grant's span, and gossip that is rarer under load. An overdraft of two credits, and not four, gained a second on seed 8800 only.

## What 100,000 seeds found

The check of recovery is new, and so is the one for a false "no majority". At `9247ad0`, 7 of the first 2,000 load seeds failed one of them. None lost or doubled a note.
Their machines take 100 or 200 notes a second, so constants that are milliseconds on a real node are seconds there.

| seeds | cause | done |
| --- | --- | --- |
| 4080, 80560 | The 96 KiB that every grant has was itself seconds of work, from each of nine senders. Notes then outlasted their patience, and were sent again. | That part now shrinks once a peer is over 1.5 s late, and 4080 recovers in 7.3 s. From 450 ms, disks with slow fsyncs saved too little. The scene `ailing-majority` needs 64 a second, and is at the edge: 64 with no shrinking, and 60, 69 and 64 from 1, 1.5 and 2 s. |
| 34760, 61040 | A desk's large page goes between two siblings on a slow link, and receipts wait behind it for 1 to 4 s. | Left. That link would need two queues. |
| 72160 | A node that was paused through the burst is still catching up, and serves slowly. | Left |
| 60040, 63720 | One or three desks make nine tenths of the notes, and work off their queues at about four fifths of what the machine can do. | Left. Only read from their reports, and not traced. |

At `2278987`, **9 of 100,000 seeds fail,** all of them loads, and none for a lost or doubled note. Eight take over 10 s to recover: 13960, 34760, 60040, 61040, 63720,
65720, 72160 and 82680. Seed 83480 says "no majority" falsely. The four that are not in the table were not traced.

Seed 52932 had a fault of another kind. A dead writer's counter was a few milliseconds ahead of the time, which passed it while two standbys claimed.
Both took it for a newer writer's, and stopped. Giving way only to a counter above the writer's own mended that seed, and seed 3282 then failed in the same way.
So the counter must now be 20 ms above, which is longer than a calm claim takes. A slower claim can still meet a dead writer's counter so, and must be started again.
