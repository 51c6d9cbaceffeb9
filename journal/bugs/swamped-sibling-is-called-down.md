# A sibling with a long queue was called down, and an overload outlasted 10 s

**Partly fixed.** **Found by** the simulator, in load seeds 4080 and 65720. Both have two nodes to an operator, which save 100 or 200 notes a second each.

**Cause.** Forwarded notes reach their holder as mail, past its admission, and nothing paces the node that forwards them. In a burst the holder's mail is seconds long, and probes wait in it too.
So it was taken to hang while it was saving notes. Hundreds were answered as in doubt, their receipts were dropped, and all came again. In seed 4080 that was 435 notes within 2 s.

**Fix.** A sibling that sends receipts does not hang. Seed 4080 then recovered in 7.8 s. Of 28 such loads, only those in which a sibling had been given up changed.

**Test.** `TestASiblingThatStillSavesNotesIsNotTakenToHang`, with a break.

**Left.** In seed 65720 five wallets send requests of up to 90 notes, each half a second of work at the forwarder, again at the holder, and as much when it is declined. The holder then sends no receipt for over a second.
`known_test.go` lists such seeds, which are expected to fail. The cure is to pace forwarded calls in the forwarder's admission queue, for each sibling apart, so that a slow one holds up no other.

**What failed.** Declining notes for a sibling whose oldest had waited 450 ms. The mean recovery of those loads stayed at 6.1 s, since a note that is declined after admission costs about as much as one that is forwarded.

The load of seed 65720 fails on 7 of 8 random schedules, so that seed is no accident. Notes that are on their way at their deadline end in doubt and are sent again, and so outlast the burst by over two timeouts.
These rules were each tried on five schedules, of which four fail without any. A failure counts as 11 s. None was kept.

| rule | fail | mean | why not |
| --- | --- | --- | --- |
| No sibling is ever taken to hang | 5 | 11 s | It only shows that this is no longer the cause. |
| A client splits a request that exceeds its window | 5 | 11 s | |
| A client gives a note up early at a busy operator | 2 | 10.0 s | |
| One request at a time to a sibling that has just refused notes | 2 | 9.8 s | |
| The forwarder admits nothing during a sibling's named wait | 3 | 9.9 s | |
| It declines notes for a sibling that has owed an answer for 150 ms | 1 | 9.4 s | |
| The same, for 300 ms | 0 | 9.2 s | It passes by 0.15 s, on a constant. One lost answer or one slow shard would stop all notes for that sibling. |
| It admits nothing while a sibling has owed an answer for 300 ms | 2 | 9.2 s | A slow sibling holds up all other shards. |
| That, and the client gives up early | 0 | 6.8 s | Likewise. It does suggest that a queue for each sibling, with that client rule, is the cure. |

**Cost.** A sibling is found to hang no sooner than 600 ms after its last receipt.
