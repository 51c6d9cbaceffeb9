# One payment under a fast clock stopped a daily limit from resetting

**Found by** a model that tested wrong clocks.

**Cause.** The stored day never went back, so all later payments were added to it until that date had passed.

**Fix.** The day follows the clock, unless that is less than an hour behind it. Simply beginning afresh would give a whole new allowance at each jump.
So the day that was left is kept under a key of its own, and goes on if the clock returns to it. Accounts keep their encoding.

The first version always took the fast day's sums along. But a refusal stores nothing, so a payer who had reached the limit on that day was refused until it came.

**Test.** `TestADailyLimitIsRightAgainOnceTheClockIs`.

**Cost.** One more record for each limited payer, written once a day. A clock that is over an hour slow, and lands on a day after the payer's previous one, gives that day's unused allowance.
