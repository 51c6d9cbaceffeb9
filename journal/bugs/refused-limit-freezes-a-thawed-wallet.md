# A refused change of limits froze a thawed wallet again

**Found by** a model that tested the clients.

**Cause.** A change of a frozen wallet's limits repeats its freeze. If a thaw came first, the teller took that for a new freeze, which stands beside its rival.

**Still open.** A first fix had the teller ignore every rival of a thaw. A model that tested it showed that this drops a real `--freeze` too, if both end in doubt, so a stolen wallet pays.
The wrong guess was that the command always makes its freeze again. The old fault only leaves a wallet frozen, so the fix was undone.

The slip must say whether its freeze is new. Tellers of the last release could not read such a field.

**Test.** `TestAFreezeTakesBackAThawThatItHasNotSeen` guards against that first fix.
