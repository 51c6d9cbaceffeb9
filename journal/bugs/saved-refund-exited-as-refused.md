# A saved refund exited as refused in an outage

**Found by** a model testing the clients.

**How it showed.** With three operators down, the repeat of a saved refund exited with 3. A new try under a new id then refunded the same part twice.

**Cause.** Opening a key that is marked as a desk's asks the operators whether it has joined. That failure was reported as a read's. The keys of `dev up` have no mark, so no test met it.

**Fix.** `command.BeforeRepeat` leaves in doubt whatever an outage stops before a write that an earlier run may have made. `refund`, `pay`, its files and requests, and `desk suspense --settle` use it.

**Tests.** `TestASavedRefundIsInDoubtInAnOutage`, `TestAPaymentThatMayBeARepeatIsInDoubtIfOnlyItsOwnShardIsDown`.
