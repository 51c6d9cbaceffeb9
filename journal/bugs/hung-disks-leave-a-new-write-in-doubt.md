# Hung disks leave a new write in doubt that nobody admitted

The answer is true, though a refusal would be more use. No client that sends a write in its first request [can do better](#why-no-rule-fixes-it).

**Found by** a model that reran a case about `node status`. With one operator down and two whose syncs hang, that case wants a write to be refused, and at times it was in doubt.
That happened in none of 6 runs with cores to spare, and in 2 of 6 on crowded ones. So the product is at fault, and not the case.

**Cause,** traced with a build that printed the client's dials and answers. A node that waits for its disk answers no ping, so that clients leave it. It declines a note after 0.2 s, or later if it is short of CPU.
The client holds three sockets. It took such a node for dead, and closed its connection after 0.44 s to dial another operator. The refusal was never read.

**Tried.** While operators were declining, the client kept a silent connection for 0.7 s after a write had left on it. The case then had 0 and 1 of 48 notes in doubt, against 0, 2 and 6 without it.
That proves nothing, and a test of the pool alone did not fail without the change, so it was not kept. Keeping every such connection would slow the way past frozen nodes.

**The ten hosts show something like it** in both runs, half a minute after every host was cut off. A desk's transition went unanswered for the second that its writer waits past a deadline, and 66 payments ended in doubt.
A node declines a write for a silent sibling only after 0.8 to 0.9 s, so a slow machine has little to spare. That is inferred from the times, and not traced. Nor are 7 direct notes that ended in doubt while nodes started.

**Test.** `stalls/hung-disks-leave-a-new-write-in-doubt.sh` in knownbugs.

## Why no rule fixes it

A client has sent a write to operator A, and hears nothing from it until the deadline. Every other operator that it asks says "no majority". Two runs look just like that:

| | A is slow | A is the one that reaches two others |
| --- | --- | --- |
| What A did | It has not read the write, and will decline it. | It saved the write, and its answer is held up. |
| Why the others decline | There is an outage. | Each reaches only A, or nobody. |
| The true outcome | Refused | Saved |

The promises cover the second run, so the client must not refuse there, and so it cannot in the first. Any wait that ends has a machine that is slower.

| other way | why not |
| --- | --- |
| Withdraw the write | That takes a majority's record, which is what an outage lacks. |
| Give the write a time after which no node admits it | That stops A's later reading. It says nothing of whether A saved it in time. |
| Ask first, and send only to an operator that has just shown a majority | This would work, since in an outage the write would never leave. But each visit would pay [the round trip that it has just been spared](../visits.md), on every day, to change an answer that is already true. Not built. |

A write under the caller's own id is in doubt in every outage anyway, and the remedy is the same: repeat it.
So **outages refuse** in the independent check holds only where nodes answer within a second, and it stays as strict as it is.
