# A refused desk sat idle for a second, and an overload outlasted 10 s

**Fixed.** **Found by** the simulator, in load seeds 41000 and 56800. In both, one desk makes nine tenths of the notes, on machines that take 50 or 100 payments a second.

**How it showed.** After the burst the desk works off some seconds of payments, which takes about 8 s. Meanwhile its next transition once waited a whole patience for credit, and was refused.
The refusal named a wait of 1 s, although nothing else was queued. The desk sent nothing for 1.1 s in one seed and 1.4 s in the other, and its backlog grew again.

**Cause.** The wait is how long the queue will take. It counted the rest of the same connection's pipeline, which is refused in the same moment.
One transition is a second where about one a second is served. The last refusal named 20 ms, but a client acts on the first.

**Fix.** A refused transition waits only for those of other connections. Notes and reads are as before: a sender's own backlog is what spreads its returns out.

| seconds to recover, over 8 random schedules of each load | before | after |
| --- | --- | --- |
| The load of 41000 | 2 fail, and the others take up to 9.4 | 5.6 to 9.1 |
| The load of 56800 | 1 fails, and the others take up to 8.2 | 6.2 to 9.0 |

Of the 2,500 loads in seeds 1 to 100,000, 306 change, and their mean recovery falls from 4.48 to 4.43 s, with a failure counted as 11 s. Only [65720](swamped-sibling-is-called-down.md) still fails.
Seeds 80000 and 86440 do not change, and take 9.8 and 10.0 s, so a later change of timing may well tip such a seed.
The scene `ailing-majority` misses its goal on two of eight seeds, against four.

**Tests.** `TestARefusedTransitionWaitsOnlyForOtherConnections`, and `TestADeskIsNotKeptFromAnIdleOperator` for the two seeds.

**What was not kept.** The same rule for all classes. These loads did as well with it, but a lone heavy sender would then always be told to come back at once.

**Cost.** A desk that is alone in a queue is back after 20 ms, and may send a pipeline that is refused again. That is still at most once in a patience of 1 s.
