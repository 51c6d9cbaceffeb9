# Replaced when old money that no record proves came to be called unproved

| Test or script | Why it went | What guards its promise now |
| --- | --- | --- |
| `TestAnHeirDoesNotEnterAgainWhatItsLeaverEntered`, `TestABequestAnswersWhatItsHeirHasAskedAlready` | They pinned the matching of an estate's sums, which also hid a dismissed entry. | `TestAnHeirAsksAboutWhatItsLeaverDecided`: the heir's entry has no amount, so nothing counts twice. `TestAnHeirIsNotAskedAgainWhatItAnsweredAfterAnEarlierReview`. |
| `TestKnownTheHeirOfTwoEldersIsAskedAboutASettledEntry` | That question is now the rule. | `TestTheHeirOfTwoEldersAsksAboutWhatOneMayNotHaveEntered` |
| `TestKnownTheHeirOfTheFifthReleaseKeepsWhatWasPaidOutOfSuspense` | Fixed. | `TestAnHeirSuspendsALeaversPaymentUnlessItsEstateListedThoseOutOfSuspense` |
| `TestKnownARefundOfTheFifthReleaseStillCountsOnceItIsBack` | The total is now marked. | `TestASaleGivesAnEarlierReleasesRefundsAsAnUpperBound` |
| `knownbugs/cases/money/carry-over-inflates-the-total.sh` | The carry-over now refuses. | `TestNothingIsCarriedOverWhileAKeysSurplusIsUnexplained`, `TestACarryOverWaitsUntilEachSurplusIsExplained` |
