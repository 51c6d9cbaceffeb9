# A desk that was cut off listed its events as if they were all

**Found by** a model testing the clients.

**How it showed.** Its standby had gone on to event 5. `/v1/events?follow=false` ended at 3 with no mark, and `after=5` got 400.

**Cause.** Both took the folder's last number for the chain's. [The fix for balances](a-replaced-desk-gives-its-old-balance.md) had missed them, and the bookmark and the cursor too.

**Fix.** A list that the operators do not confirm has the header `May-Be-Old`. A later number is invalid only once they have confirmed the desk's last, and is otherwise `cut_off`.
A line in the body would have broken readers of events, and a 503 would have taken from them what they can read in an outage today.

**The other routes.** Balances, suspense, sales, statements and recalls ask the operators already. A stream that follows claims no end, `/v1/desk` describes the process, and a lookup's 404 says only that this desk has no record.

**Test.** `TestADeskThatIsCutOffCallsNoListWholeAndNoNumberInvalid`, which replaces the case of this name.

**Cost.** One read of the head for each list, and up to 3 s in an outage. The commands skip that with a `Prefer` header, since a statement reads the chain itself.
