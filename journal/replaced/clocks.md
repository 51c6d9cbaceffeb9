# Tests replaced with the network's time, and with version 4 of the clients' protocol

These pinned rules that outvoted a client's wrong clock. No rule reads such a clock now.

| Was | What guards its promise now |
| --- | --- |
| `TestKnownAFastClocksPaymentsCountOnTheDayThatItIsSetRight`, `TestADailyLimitIsRightAgainOnceTheClockIs` | `TestADailyLimitGoesByTheNetworksDays`, where only the machine's clock is wrong. For stored days, `TestADayThatAFastClockRecordedEndsWithToday`. |
| `TestKnownAClockThatWasALittleAheadDelaysARecall`, `TestKnownTwoClocksThatAreFarWrongAllowARecallAtOnce`, `TestNoWrongClockOfATellersShortensThePeriod` and its two breaks | `TestNoPayersClockMovesThePeriod` with two breaks, and `TestAMachinesWrongClockDatesNoRowAndExpiresNoOrder`, which shows that a teller's machine dates nothing |
| `TestAFastClockThatIsSetRightStretchesNoPeriod`, `TestASlowPayerGainsNothingFromAFastTeller`, `TestTwoSlowTellersDoNotShortenAnUndatedPaymentsPeriod` | The same cases on stored records, in claims_earlier_test.go |
| `TestARecallThatOnlyThePayersHomeDeniesIsRefused`, and one step of `TestOnlyAnUnclaimedPaymentIsRecalledAndOnlyOnce`, wanted a payer's clock to delay a recall | `TestAPayersFastClockDelaysNoRecall`. The first now gets its denial from a stored record. |
| In the economy's oracle, a period began by the latest of three clocks | It begins by the home's time. |
| `TestKnownASlowClockMovesARowIntoAnEarlierDay`, `TestKnownAShortDayAfterAFastRowComesInALaterOne` | They are renamed, and hold only for stored rows. `TestADayThatASlowClockHasPulledARowIntoSaysSo` and `TestADayThatFastRowsHaveEmptiedSaysSo` want the flag. |
| `TestAPeriodThatCanStillGrowSaysWhereToGoOn`, `late-commit-falls-between-two-statements.sh` | `TestADesksPeriodIsFinalOnlyOnceItHasSavedSomethingLater`, `TestAPeriodIsProvisionalUntilSomethingLaterIsSaved` |
| In `TestADeskAnswersByDatesAndByParty`, a period up to the year 2999 exited with 0 | It ends now. The other is in `TestAPeriodIsProvisionalUntilSomethingLaterIsSaved`, and exits with 4. |
| `TestEveryEarlierNodesRefusalSaysOnceWhoMustUpgrade` | Nothing adds advice for the first release's nodes. A node's own refusals are tested in internal/node/version_test.go. |
