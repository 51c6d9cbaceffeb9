# For 30 s after low disks, nearly empty mailboxes counted as full

**Found by** a tester, on real processes. Wages came back, a take was refused for good, and a desk could change no price, 10 s after the disks had room.

**Cause.** When low disks refused a transition that consumed nothing, `avoid` blocked each of its recipients, so that the next draft would hold those notes.
The rules read that as a full mailbox, which gets final verdicts. And only a teller asked whether a blocked mailbox had room.

**Fix.** Low disks block nobody. The duties that would send notes wait for the writer's one flag instead: held returns, and the release of expired offers.
Every writer asks for room. What a transition in the pipeline holds is tried soon after that commits, and what is held is tried as soon as its block ends.
Both could wait 30 s before, which is why held advices came late.

Two more of the kind came from reading. An order whose memo was too long for low disks was refused for good, and is now dropped, so it stays in doubt.
A settlement's message to a full mailbox was left out, and is now held. `internal/money/obstacles_test.go` has both.

**Cost.** While disks are low, an expired offer's money stays reserved. No order could spend it then.

**Test.** `TestLowDisksMakeNoMailboxCountAsFull`.
