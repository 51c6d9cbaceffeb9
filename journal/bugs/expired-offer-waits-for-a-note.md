# After a teller's host died, an expired offer stayed reserved

**Found by** a tester, on real processes. A standby was running, and the maker still lacked its money 30 s after the expiry.

**Cause.** A standby took over only beside a note that waited. An expiry, and an answer that is held, need no note.

**Fix.** A standby that sees such a duty overdue in the register sends the teller a note. A host that lives consumes it, and a dead one leaves it waiting.

**Why not take over at once.** A live host may be waiting for room, which the standby cannot tell. Hosts would then fence each other for as long as disks are low, or a stranger keeps its mailbox full.
Low disks refuse the note, and a live host answers it with one small transition.

**Cost.** An idle teller that holds something, and has a standby, makes a transition a minute.

**Test.** `TestAStandbyTakesOverForAnOfferThatHasExpired`.
