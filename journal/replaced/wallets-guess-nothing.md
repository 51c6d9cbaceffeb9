# Tests replaced by the rules for advices, sources and recoveries

The rules are in [every-change-is-advised.md](../every-change-is-advised.md) and [wallets-guess-nothing.md](../wallets-guess-nothing.md).

| Was | Pinned | Now |
| --- | --- | --- |
| `TestOneStatementMakesUpForOmittedAdvices`, and the break "an omitted advice is forgotten" | The held statement | `TestEachHeldAdviceLeavesAndPutsNoViewBack`, `TestNothingIsPaidToOrByAFullMailbox`, and four breaks that the economy catches |
| `TestAWalletLearnsItsVerdictsAndItsBalanceAlthoughItsLastAdvicesWereOmitted`, and the break "a spare key is always told paid" | The spare address | `TestAnOrderOfAFullMailboxIsInDoubtUntilThereIsRoom` |
| `TestKnownOmittedCreditsAreMissingFromTheHistory` | The bug | `TestTheHistoryOfAFullMailboxHasEveryCredit` |
| `TestAWalletChoosesASourceThatThePayeeTakes` and its twin in TypeScript, `TestADeskIsPaidWithItsOwnTreasurysMoneyAtTheFirstTry`, `TestAnIDIsBoundToTheSourceThatHasTheMoney`, `TestNoIDIsBoundWhileASilentTellerMayHaveTheMoney`, `TestNoIDIsBoundWhileWagesWaitForASilentTeller`, `TestTypeScriptAsksTheTellersBeforeItBindsAnID` | A choice by balances | `TestTheCallerNamesTheSourceAndBalancesNeverChoose`, `TestAnIDsSourceWinsOverTheDefaultAndOverAnotherName`, `TestADrawnIDNamesTheSourceThatItWasDrawnFor` |
| `TestAnotherTreasurysNetworkFileCallsNoWalletEmpty`, the same `…OnceItHasReceived`, `TestACentInAListedTreasuryHidesNoOtherMoney`, `TestOtherMoneyDoesNotHideAnUnlistedTreasury`, `TestKnownACentHidesMoneyWhoseAdvicesTheWrongFileConsumed` | Guesses at other treasuries | `TestEachBalanceAndRefusalOfAnotherTreasurysFileNamesThatTreasury`, `TestAViewOfAnotherDeviceMarksTheBalance` |
| `TestThePageOfAnotherTreasuryCallsNoWalletEmpty` | Likewise | `TestThePageOfAnotherTreasuryNamesThatTreasury` |
| `TestANetworkFileThatLacksTheTreasuryCallsNoWalletEmptyAndClosesNoID` | Likewise | `TestANetworkFileFromBeforeTheTellersMarksTheBalanceAndClosesNoID` |
| `TestACashOutComesFromTheTreasuryThatItsBankServes` | A choice by the payee | `TestTheDefaultSourcePaysNoOtherTreasurysDeskOrBank` |
| `TestATellerAdvisesAgainOnceAMailboxHasRoom` | A credit to a full mailbox | `TestATellerAnswersAgainOnceAMailboxHasRoom` |
| `TestKnownAWalletsNewIDNeedsItsHistoryAfterARecovery` | The stall | `TestAWalletsNewIDNeedsNoHistoryAfterARecovery` |
| `TestKnownAWalletsRepeatSaysSavedOfALostNote` | The bug | `TestAWalletsRepeatOfALostNoteIsFlagged`, `TestARepeatDoesNotDateAVerdictAfterARecovery` |
| `TestKnownAWalletWhoseFirstAdviceIsLostShowsNothingAWeekLater` | The bug | `TestAWalletWhoseFirstAdviceIsLostShowsItsMoneyAWeekLater` |

`TestAnOrderIsNotPaidFromAnotherSourceIfItsRecordAndItsAdviceAreLost` lost its last step, in which a new id chose the own balance. `TestAWalletKnowsThatItsMailboxIsFullHoweverSmallTheQuota` gets its waiting advice from a credit, and no longer from an order that is answered at a spare address. Other tests that pay from a key's own balance now name it.
