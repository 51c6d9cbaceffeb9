# A payout between two hand-overs made the heir drop the returned payouts

**Found by** a model that tested the fixes for leaving, before they were released. A desk paid its bank, handed over, paid out what then came back to it, and handed over again. The bank turned both payouts down, and the heir credited neither.

**Cause.** A desk hands over the number of its first recorded payout among its sums. It sent that twice, and the heir added the two numbers, so it took both payouts for an earlier release's.

**Fix.** The heir keeps the smaller number.

**Test.** `TestAnHeirTakesBackPayoutsFromBeforeAndBetweenTwoHandOvers` in client.

**Cost.** None.
