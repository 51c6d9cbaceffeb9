# A collection that the first release left open counted twice

**Found by** the upgrade's trial, once, on a crowded machine.

**How it showed.** After the carry-over a wallet showed 395 too much, and could not spend that at its teller. The treasury's total was right.

**Cause.** The first release's `receive` had stored a transition that credited a desk's payments, and had not committed it. A wallet that pays through a teller
writes no transition, so it stayed in the folder. The desk's tally found those payments uncollected, and its message told the wallet not to take them out of
its own balance. The next `receive` then sent the old transition, which put them there.

**How it was shown.** The first release's `receive` was killed at the sync of that transition, and the trial went on. The wallet had the payment twice.

**Fix.** Once a claim has shown that such a transition did not commit, the writer drops it, and books its notes by today's rules. The TypeScript wallet always did.

**Turned down.** The message could name the uncollected notes too, and the wallet could work out which it had credited. But the first release kept no such record in the chain.

**Left.** One or two operators may hold such a transition. They finish it a second after they start, so only one that is down throughout the tally could commit it late.
With the transition sent after the carry-over, the test below shows 795 for 400. The treasury's money and the wallet's account are right.

**Why a desk cannot know.** A majority without that operator gives the same answers whether the wallet never collected, or its transition is only there. Only the wallet's key can fence that transition.
A tally that refused to go on would stop for good at an operator that is gone. So it names each operator that does not vote, if any payment is uncollected, and says to tally again.

**Worked through, and not built.** The message could list waiting notes among those that the wallet must look up in its own records. A wallet that books the message before such a note would then
take money of its own out, in the common case. To avoid that it must ask the operators about each note while it books: a new rule of money in both clients, for a case that no run has met.

**Test.** `TestACollectionThatTheFirstReleaseLeftOpenCountsOnce` in client, and `TestATallyOfUncollectedPaymentsNamesAnOperatorThatDoesNotVote` in e2e.
