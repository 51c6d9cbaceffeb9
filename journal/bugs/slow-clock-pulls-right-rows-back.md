# Two payments under a slow clock pulled right rows into an exported day

**Found by** a model that tested the fixes to statements.

**How it showed.** Tuesday's 20 wages were in neither Monday's statement nor Tuesday's.

**Cause.** Our rule for fast clocks. The wages were one transition, so two slow payments a moment apart outlasted them.

**Fix.** Where a slow clock is as likely as a fast one, the rows behind must last four hours. See [dating](../dating.md), also for what no rule can tell.

**Test.** `TestTheShorterStretchIsTheWrongOne`.

**Cost.** If a day's first row is up to a week fast, and the rest span under four hours, they come in the next day's statement.
