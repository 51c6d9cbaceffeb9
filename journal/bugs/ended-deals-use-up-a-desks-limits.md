# Offers that had ended, and takes that were refused, used up a desk's limits

**Found by** testers, on real processes. With one teller down, a desk that listed no offer had its 65th refused for good. Two refused takes of 500 used up a daily limit of 1,000.

**Cause.** A desk keeps an offer until every teller has accounted for it, and counted those. It counted a take when it sent it, and took nothing off.

**Fix.** A new offer is in doubt, and its id stays free, while only ended offers leave it no room. A limited desk records each take's day, and takes off what the take has not paid if that day still runs.

**Rejected.** To count only open offers needs a longer shelf at the desk and at each teller, since a teller may read the new offer before the list that ends an old one. So a desk still waits for a silent teller after 64 offers.
Offers that race for the last place can still be refused.

**Tests.** `TestOffersThatHaveEndedCloseNoNewOffersID`, `TestADesksLimitCountsOnlyWhatItsTakesPayOnTheirDay`.
