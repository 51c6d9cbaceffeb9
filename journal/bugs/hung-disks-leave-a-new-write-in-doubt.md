# Hung disks leave a new write in doubt that nobody admitted

This is not fixed. The answer is true, but a refusal would be more use.

**Found by** a model that reran a case about `node status`. With one operator down and two whose syncs hang, that case wants a write to be refused, and at times it was in doubt.
That happened in none of 6 runs with cores to spare, and in 2 of 6 on crowded ones. So the product is at fault, and not the case.

**Cause,** traced with a build that printed the client's dials and answers. A node that waits for its disk answers no ping, so that clients leave it. It declines a note after 0.2 s, or later if it is short of CPU.
The client holds three sockets. It took such a node for dead, and closed its connection after 0.44 s to dial another operator. The refusal was never read.

**Tried.** While operators were declining, the client kept a silent connection for 0.7 s after a write had left on it. The case then had 0 and 1 of 48 notes in doubt, against 0, 2 and 6 without it.
That proves nothing, and a test of the pool alone did not fail without the change, so it was not kept. Keeping every such connection would slow the way past frozen nodes.

**The ten hosts show something like it** in both runs, half a minute after every host was cut off. A desk's transition went unanswered for the second that its writer waits past a deadline, and 66 payments ended in doubt.
A node declines a write for a silent sibling only after 0.8 to 0.9 s, so a slow machine has little to spare. That is inferred from the times, and not traced. Nor are 7 direct notes that ended in doubt while nodes started.

**Test.** `stalls/hung-disks-leave-a-new-write-in-doubt.sh` in knownbugs.
