# An heir dropped the payouts of an earlier release

**Found by.** A model that attacked the fixes of the heirs' code on real processes.

**How it showed.** In three ways. A desk whose payouts were all from before the upgrade left with no heir. A wallet paid its bank through a desk before the upgrade, and the bank's return was dropped though the heir listed the bank. One payout after the
upgrade made the heir drop the bounce of a larger one from before it.

**Cause.** The sums of payouts began at the upgrade, and the heir could not tell which payouts they covered.

**Fix.** A desk records the transition at which its sums begin. `hand-over` adds up the earlier payouts from the state folder's events and their tags, in sums of their own.
The bounce of an earlier payout is believed, as it was before there were sums. A chain that an earlier release began lacks a mark
in its first transition, and must hand over if it has paid anything. (`client/payouts.go`)

**Test.** `TestAnHeirTakesBackThePayoutsOfAnEarlierRelease`, `TestAnEmptyDeskOfAnEarlierReleaseHandsOverIfItHasPaid` and `TestALaterPayoutDoesNotSpoilTheBounceOfAnEarlierReleases`.

**What is left.** The chain holds only digests of payouts, so one that the folder does not show has no record. The heir credits its return to its own balance if it lists the
bank, and otherwise not at all. Believing that bank about a wallet would let it create money for any key, and handing over the leaver's list would let
those banks mint at the heir with no way to strike them off. A bank with altered software can have an earlier payout credited twice, by returning it unconsumed and leaving.

**Cost.** A hand-over reads the folder's events, up to the first payout that was added up.
