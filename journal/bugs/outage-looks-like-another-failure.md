# An outage looked like a failed audit, an unpaid sale or a fault of the desk

**Found by** a model that checked its record of requests, and one that tried suspected bugs.

**How it showed.** A read whose connections were cut exited with 1. The desk answered `internal` about a sale, and `sale` then exited as for an unpaid one.

**Cause.** The commands and the API each had a table, and neither knew a timeout by itself. Only the statement's handler did.

**Fix.** One table, `command.Failures`, serves both. Any timeout is an outage, whatever its last cause. A write in doubt whose teller is silent now gives 4 there, and not 3.

**Tests.** `TestATimeoutHasTheStatusOfItsOutcome`, `TestAnOutageIsNeitherAFaultOfTheDeskNorAnUnpaidSale`.

**Cost.** None.

**Still open.** An overloaded node says "not ready". It cannot tell a starved loop from a stalled disk, and clients must leave the latter.
