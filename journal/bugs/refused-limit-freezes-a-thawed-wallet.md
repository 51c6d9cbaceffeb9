# A refused change of limits froze a thawed wallet again

**Found by** a model that tested the clients.

**Cause.** A change of a frozen wallet's limits repeats its freeze. If a thaw came first, the teller took that for a new freeze, which stands beside its rival.

**Fix.** The teller records, under `"Dt"` and the wallet, which version last ended a freeze. A rival of that version changes nothing. `--freeze` still wins, since the command makes it again.
A new field in the slip was rejected, since tellers of the last release could not have read it.

**Test.** `TestAChangeOfLimitsThatLosesToAThawFreezesNothing`.

**Cost.** One record for each wallet that was ever thawed.
