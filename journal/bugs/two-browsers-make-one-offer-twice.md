# Two browsers each made the same offer

**Found by** the model that guarded takes, from reading.

**Cause.** Only payments and takes had a guard, or counted against one.

**Fix.** Every deal of a wallet's does both. The teller drops the guard before it stores the offer, which others can look at.

**Tests.** `TestTwoBrowsersDoNotMakeOneOfferTwice`, `TestAnOfferIsGuardedAndStopsAGuardThatHasNotSeenIt`, and the economy, whose wallets now guard some offers.
