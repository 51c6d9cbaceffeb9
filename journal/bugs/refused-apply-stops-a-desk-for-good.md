# A refused `apply` or `hand-over` stopped a desk for good

**Found by.** A model that tested the money rules, and one that tested the commands' exit statuses.

**How it showed.** `apply` exited with 3 and said "Nothing has changed", or `hand-over` exited with 2. The desk was still a member, and never consumed again.

**Cause.** Both state that the desk is leaving, and then check what holds only while it stands still. Neither took that back if the check failed.

**Fix.** One function does both. If the check fails for certain, the chain says again what it did before. That covers a rival change that comes first, too. If that
write fails, the call is in doubt, and says that the desk may be leaving.

**Test.** `TestADeskThatIsRefusedItsLeavingGoesOnConsuming` and `TestARejectedHandOverLeavesTheDeskAsItWas`.

**Rejected.** Letting any later call take the statement back. An earlier `apply` may have left its amendment in doubt, and the desk would then consume while its chain is closed.
So a desk whose `apply` was killed between the two steps can only go on to leave.

**Cost.** One more transition when a call is refused that late.
