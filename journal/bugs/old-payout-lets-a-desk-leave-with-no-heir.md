# An earlier release's payout, on a chain that this one began, let a desk leave with no heir

**Found by.** A model that attacked the fixes of the heirs' code on real processes.

**How it showed.** A desk joined under this release, and an earlier one paid all its money out, as a standby that was not upgraded would. The desk left with no heir. The bank turned the payout down, and nobody held it.

**Cause.** A mark in the chain's first transition said that all its payouts were added up. It spoke for transitions that had not been written yet.

**Fix.** Each transition with outputs has its own mark, in its record of tags. A desk with one that lacks it must hand over. `hand-over` adds up all the payouts in the folder's
events, and raises each sum that is less, so an earlier release's payout counts wherever it lies among the others.

**Test.** `TestAnEarlierReleasesPayoutAmongLaterOnesComesBack`.

**What is left.** A payout of an earlier release that the folder does not show, [as before](earlier-payouts-do-not-come-back.md).

**Cost.** One byte in each such transition. A desk that has paid under any earlier release must hand over before it leaves. Leaving reads the chain's headers, and a hand-over all the folder's events.
