# One payment under a fast clock stopped a daily limit from resetting

**Found by** a model that tested wrong clocks.

**Cause.** The stored day never went back, so all later payments were added to it until that date had passed.

**Fix.** The day follows the clock, unless that is less than an hour behind it. Simply beginning afresh would give a whole new allowance at each jump.
So the day that was left is kept under a key of its own, and goes on if the clock returns to it. Accounts keep their encoding.

A clock that goes back always takes the sums along. Leaving them behind for a day with no payments was tried, and a tester doubled a limit with a slow clock.

**Still open.** A refusal stores nothing. So the day turns back only with a payment that fits beside what was paid under the fast clock.

**Why those payments must count.** In one past the clock ran ten days ahead, and the payer spent its limit yesterday. In another it ran nine ahead, and the payer spent it today.
Both leave the same records. To allow more in the first doubles the limit in the second. A desk has no second clock, and the only other that a teller sees is the payer's, which may be a thief's.

**Test.** `TestADailyLimitIsRightAgainOnceTheClockIs`.

**Cost.** One more record for each limited payer, written once a day.
