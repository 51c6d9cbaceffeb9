# A burst was called an outage, and an outage was called busy

**Found by** the independent check, whose burst ended a note with "no operator answered" while all five were up, and by a model that recorded a desk's answers with all five down.

**Causes.** The first three were found by reading: the burst shows the fault in few runs, and keeps no detail.

- Any refusal but "busy" made the client ignore the queues that it had seen, even a write in doubt or a full mailbox. Both are common in a burst.
- A note that never left the client then ended with "no operator answered", although the client's very evidence was an operator's answer, such as that it waits for its disk.
- A writer blamed an operator that it had left for lateness, even when others had served it meanwhile.
- A payment that was too close to its deadline to be signed was always called busy, also in an outage.

**Fix.** Only "no majority" and "not ready" count against the queues, and a call then ends with that answer. A queue explains lateness. A payment that is given up early gets the same reason as one that runs out of time.
The TypeScript client already keeps an operator's own answer, and has no queue of payments.

**Tests.** `TestATimeoutIsJudgedByAllThatHappenedWhileItWaited`, `TestAQueueExplainsAnOperatorThatWasLeftForLateness` and `TestAWriterDoesNotCallAnOutageBusy`.
One row of the first expected `ErrUnreachable` after an operator's "not ready". It expects that answer, and neither `ErrBusy` nor `ErrUnreachable`.

**Left.** If every operator leaves its pings unanswered for half of a call's timeout, as when all disks stall at once, the client cannot tell that from an outage.

**Cost.** None found.

## A client that fell behind said that nobody answered

The ten hosts broke "busy is not an outage" again: 4 of the burst's 32 clients ended some notes with "no operator answered". A burst alone on six shared cores repeated it, with a build that printed the client's connections at that moment.

**Cause.** The client had been idle, so it pinged before it sent. It was short of CPU, and read the answer after 2.4 s, when its notes were out of time. They had never left, and no queue had shown itself.

**Fix.** A request that was never sent, although an operator is ready or the client itself has held its ping up, ends with `ErrBusy`. The TypeScript client is unchanged: a page cannot see what waits in its sockets.

**Test.** `TestAProcessThatFellBehindDoesNotCallItsOperatorUnreachable`. Two more such bursts had no such answer.
