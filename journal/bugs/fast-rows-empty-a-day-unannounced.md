# Fast first rows emptied a short day's statement, with no warning

**Found by** a model that tested the fixes to statements.

**How it showed.** A day began under a fast clock, and had under four hours of right rows. Its statement lacked them, and did not say so.

**Cause.** Our fix for slow clocks counts such rows in a later period. Its warning looked at one transition, the second after the period, which could be fast too. The API dropped the warning.

**Fix.** The search for a period's end reports any earlier time among the 8,192 transitions after it, which it has read anyway. The closing rows then carry a `reason`, also in the API.
The rows still come in a later statement: [no rule by times](../dating.md#what-cannot-be-fixed) is right for both a fast and a slow clock.

**Test.** `TestADayThatFastRowsHaveEmptiedSaysSo`.

**Cost.** None. It saves a read.
