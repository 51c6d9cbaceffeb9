# A desk that was stopping made a paid sale look unpaid

**Found by** a model that tested the clients.

**How it showed.** During a restart `sale` exited with 1, and the API answered 500 `internal`.

**Cause.** A desk closes its writer first, to answer the open payments. Reads then failed with errors that had no code.

**Fix.** In the routes that change nothing, a closed or fenced writer is `cut_off`. A row in `command.Failures` was rejected: writes use that table too, and for them 3 means refused.

**Test.** `TestADeskThatStopsOrIsFencedIsAnOutageToReaders`.

**Cost.** None.

**Still open.** By the code, storing a bookmark or a cursor can still answer 500 then.
