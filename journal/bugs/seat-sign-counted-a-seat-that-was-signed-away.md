# `seat sign` counted a seat that was signed away

**Found by** a model testing the runbook's procedures.

**How it showed.** Two seats were handed over, the second before the first's new holder had started, while a node of a third operator had lost its disk.
All three operators signed. The second holder's start ended both old holders at once, and writes stopped until a recovery.

**Cause.** The signer's network file had the first handover, but its running node did not, and so still counted the old holder's disks.

**Fix.** The node says how many handovers it has put into force. `seat sign` refuses while the file has a further one of another seat.
To count both seats as absent would also be safe, but a node can only say what happens without one operator, and waiting costs little.

**Test.** `TestNoSeatIsSignedAwayBeforeTheLastHandoverTakesEffect`.
