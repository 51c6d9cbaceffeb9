# An heir dropped the payouts of an earlier release

**Found by.** A model that attacked the fixes of the heirs' code on real processes.

**How it showed.** In three ways. A desk whose payouts were all from before the upgrade left with no heir. A wallet paid its bank through a desk before the upgrade, and the bank's return was dropped though the heir listed the bank. One payout after the
upgrade made the heir drop the bounce of a larger one from before it.

**Cause.** The sums of payouts began at the upgrade, and the heir could not tell which payouts they covered.

**Fix.** A desk records the transition at which its sums begin. `hand-over` adds up the earlier payouts from the state folder's events and their tags, in sums of their own.
The bounce of an earlier payout is believed, as it was before there were sums. A chain that an earlier release began lacks a mark
in its first transition, and must hand over if it has paid anything. (`client/payouts.go`)

**Test.** `TestAnHeirTakesBackThePayoutsOfAnEarlierRelease`, `TestAnEmptyDeskOfAnEarlierReleaseHandsOverIfItHasPaid` and `TestALaterPayoutDoesNotSpoilTheBounceOfAnEarlierReleases`.

**Cost.** A hand-over reads the folder's events.

## A payout that the folder does not show

**How it showed.** Release `04f6aac` paid out, and the desk handed over with an empty folder. The bank turned the payout down. The heir did not list that bank, consumed the return, and nobody had the money.

**Fix.** If the folder has gaps, `hand-over` reads the chain. It marks each sender that the desk listed when an earlier release paid something in a gap, and hands the marks over with the sums.
The heir leaves such a bank's return in its mailbox until it lists that bank, and then credits it as that bank's deposit. A mark credits nothing, so it creates no money. Nobody else's note waits.

**Test.** `TestTheReturnOfAnUnrecordedPayoutWaitsUntilTheHeirListsItsBank`.

**Cost.** Such a hand-over reads the whole chain. A marked bank can leave notes in the heir's mailbox, and a running heir then reads that from the front every 10 s.

## What cannot be fixed

A model that tested this fix found two gaps. If `04f6aac` had begun the hand-over, a second one wrote neither sums nor marks, and the return was lost. It now writes the marks, at the cost of reading the whole
chain at each repeat. And an heir with an `Accept` never took the return, since its list counted for nothing. `TestAnUnrecordedPayoutComesBackAfterASecondHandOverToAnHeirWithAnAccept` fails without either cure.
A further model found that nothing asked for that second hand-over if the first had finished. Such a desk now cannot leave until it has made one. [Further gaps](hand-over-leaves-payouts-out.md) led to one rule for all hand-overs.

A wallet's payout that comes back in this way goes to the heir's balance, and not to the wallet. `knownbugs/cases/money/wallets-old-payout-stays-with-the-heir.sh` shows it.
The heir would need proof that this wallet paid this bank, and there is none:

- The chain's only trace is a tag of 8 bytes, a digest of the desk's seed, the note's id and its terms. The leaver cannot invert it, and the heir cannot check it without the seed, which would let it deposit in the leaver's name.
- The leaver's output key opens the note itself, but a return holds neither the note nor its memo.
- The chain shows that the wallet's debt fell, and not who got the money. If that was a shop, a bank that claimed it would have it paid twice.
- To take the bank's word would let it create money for a wallet of its choice. Today it can only add to a desk's balance.
- To refuse the hand-over would keep a desk whose disk is lost from ever leaving, except by `--abandon`, which loses more.

A narrower limit remains for the same reason, known only from reading. A bank with altered software can have an earlier payout credited twice, by returning it unconsumed and leaving.
