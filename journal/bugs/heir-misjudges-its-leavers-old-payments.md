# An heir missed its leaver's old payment, or entered it again

**Found by** a model testing upgrades. Under `04f6aac` a desk paid a listed key, which joined under `31ef0d4c`. The payer then left.
If it had made no entry, its heir made none either, and 400 were lost. If it had settled its entry, the heir got a new one.

**Cause.** The review skipped a desk that had never swept, though it could be an heir. Any other heir asked about every leaver, whatever that one had done.

**Fix.** Every desk that `31ef0d4c` converted is reviewed. It asks about each leaver and each late joiner, unless the leaver had that entry itself.
The first guess was that an heir cannot know, since it cannot read the leaver's chain, and headers do not show which came first. But each entry adds to the sum that its party may return, and that goes with the estate.
The heir finds the transition of its own that consumed the estate. A bequest that comes after the review takes the entry off again.

**Tests.** `TestAnHeirAsksAboutWhatItsLeaverNeverEntered`, `TestAnHeirDoesNotEnterAgainWhatItsLeaverEntered`, `TestABequestAnswersWhatItsHeirHasAskedAlready`.

**Cost.** Such an heir reads its chain once, as far as the estate. It may get entries with no amount for late joiners that were never paid.

**What the records do not allow.**

- A leaver that settled its entry and one that dismissed it leave the same estate: decisions stay in the leaver's chain, and any balance could have come from trade. So a dismissal stands once its desk has left.
- If one elder left to another, or one transition took two elders' estates, their sums are added up. The last heir then asks about both.

**Not covered.** A desk that leaves with the program of `31ef0d4c` after its heir has been reviewed. Upgrade a desk before it leaves.

**Why the heir of two elders must ask.** Take two pasts under `31ef0d4c`. In one, A and B paid the newcomer 400 and 300, and both made their entries and settled them. In the other, A paid 700 and settled that,
and B paid 300 and converted after the join, so it made no entry. The heir's chain gets the sum 700 in both, since that record names no desk. Trade can even out the balances,
and a folder's events do not keep what an estate held. So a rule that drops the entry in the first past loses 300 in the second. The entry has no amount, and counts in no total.
`TestKnownTheHeirOfTwoEldersIsAskedAboutASettledEntry` shows it.

**That was then tried.** `TestTheHeirOfTwoEldersAsksAboutWhatOneMayNotHaveEntered` makes both pasts on real nodes. A review that drops the entry whenever an estate has such a sum ends the needless
question, and in the second past leaves the 300 in nobody's books and on no list. So the question stays.

**Later, the matching went.** It still lost a dismissed entry's money, and missed a desk that left after its heir's review. [An heir now always asks](../unproved-old-money.md), and the three tests of the matching are [replaced](../replaced/old-money.md).
