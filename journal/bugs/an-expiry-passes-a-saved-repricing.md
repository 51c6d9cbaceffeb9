# An offer expired although its repricing was saved

**Found by** the model that sorted the admitted bugs. `reprice --expires 1h` was saved at a paused teller, which woke after the old expiry and released the offer.

**Cause.** Expiries went by the teller's clock alone, and so passed the lists in its mailbox. So did an earlier list, and the offer's own note, if they were booked after the old expiry.

**Fix.** A desk's offer that has expired can be taken no more, and is released only once the host has booked the lists that its mailbox had 500 ms later (`Facts.ListsRead`).
The host finds that out by one read of its mailbox, and only when such an offer has expired. If a desk sees its list arrive after the old expiry, it asks the tellers. That part was [wrong at first](a-late-repricing-is-misjudged.md).

**Rejected.** Going by the follower's passes: a fetch may be parked for seconds, or have been sent before the pause. Reading at each look at the expiries: most of those find that the offer was prolonged.

**Cost.** A desk gets an expired offer's money about half a second later.

**Tests.** `TestAnOfferOutlastsItsOldExpiryOnceItsRepricingIsSaved`, `TestARepricingThatCameTooLateSaysThatItsOfferHasEnded`, and the break "an expiry waits for no list".
