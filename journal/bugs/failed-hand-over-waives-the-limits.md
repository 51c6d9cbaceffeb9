# A failed hand-over left a writer without limits

**Found by** a model reading the fix that made limits bind every writer. After `HandOver` to a stranger had failed, that writer paid past them.

**Cause.** The call waived them first, and for good.

**Fix.** They are waived only while it pays the heir.

**Test.** `TestAHandOverThatFailsLeavesTheLimitsInForce`.

**Cost.** None.
