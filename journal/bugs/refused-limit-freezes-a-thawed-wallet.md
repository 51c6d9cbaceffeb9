# A refused change of limits froze a thawed wallet again

**Found by** a model that tested the clients.

**Cause.** A change of a frozen wallet's limits repeats its freeze. If a thaw came first, the teller took that for a new freeze, which stands beside its rival.

**A fix that failed** had the teller ignore every rival of a thaw. A model that tested it showed that this drops a real `--freeze` too, if both end in doubt, so a stolen wallet pays.
The wrong guess was that the command always makes its freeze again.

**Fix.** The slip says when it only changes limits. Tellers of `31ef0d4c` could not read a new field, so the mark is a spare bit of its `Ref`, which the tag covers.
A slip with no mark is a freeze, so an earlier program's freeze still stands. Go programs mark a change by calling `SetLimits`.

**Tests.** `TestOnlyAFreezeStandsBesideAThaw`, `TestAFreezeTakesBackAThawThatItHasNotSeen`, `TestAChangeOfLimitsAloneAsksForNoFreeze`.

**Cost.** None.
