# An empty page vouched for the chain

**Found by** a model testing the clients.

**How it showed.** Just after one operator restarted, Go's `Collect` said that 15 to 46 of 3,000 funded wallets had nothing.

**Cause.** An empty page's number passes no barrier. Three more readers trusted it: the choice of a source, the check for unlisted treasuries, and a member's answer to a close. A page with notes could be stale too, since both barriers start together, and a repair may skip a note that was consumed after the chain's had passed.

**Fix.** After an empty page those readers ask for the head (`consumedBy`). A node asks the chain again if it has repaired a lane meanwhile. The two stale questions about a payee's treasury are now fresh. The others only delay work that is tried again.

**Tests.** `TestAnEmptyPageDoesNotVouchForTheChain`, and `TestAPagesNumberCoversANoteThatIsConsumedWhileItsReplicaCatchesUp` in the simulator.

**Cost.** One more read for a look at an empty mailbox. To read the head after every look was rejected, since most mailboxes hold a few advices.
