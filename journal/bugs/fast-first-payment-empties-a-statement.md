# One fast payment in the morning emptied that day's statement

**Found by** a model testing the fix for slow clocks. Tuesday's first payment was two days fast, and its statement lacked the four right ones.

**Cause.** Our fix. After a night, the rows behind a fast one had to last a whole day before they were believed.

**Fix.** Four hours are enough. See [dating](../dating.md).

**Test.** `TestTheShorterStretchIsTheWrongOne`, "fast after a night".

**Cost.** A slow clock that lasts four hours is believed too.
