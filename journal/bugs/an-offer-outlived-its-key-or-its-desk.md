# A stolen key's offer outlived its replacement, and a leaver's its hand-over

**Found by** testers, on real processes, with low disks or a teller's full mailbox. The command exited with 0, the desk listed no offer, and the offer was taken later.

**Cause.** The desk forgot its offers, and skipped a list that had no room. A new key tried again only beside a note that it consumed, and a leaver or a repricing never did.

**Fix.** The step that changes the offers records which tellers are owed a list, and the step that sends one deletes that. Any writer of the chain sends them as soon as there is room, with no other cause.
A call that leaves one owed, or on its way, ends in doubt. A repeated hand-over sends its lists again. The cancel's own loop and the new key's second try are gone.

**Tests.** `TestAStolenKeysOfferEndsOnceTheDisksHaveRoom`, `TestAHandOverThatIsRepeatedAfterLowDisksEndsTheOffers`, `TestAPriceThatItsTellerHasNoRoomForIsInDoubtAndIsSentLater`.
The second passes once [low disks block no mailbox](low-disks-make-mailboxes-count-as-full.md), which was its trigger.
