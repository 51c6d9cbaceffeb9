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
