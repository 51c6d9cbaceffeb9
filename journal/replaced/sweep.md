# Tests that the sweep replaced

Most tests of conversions and heirs stay, and make their debts as the fourth release did. These pinned a rule that is gone.

| Test | The rule that went | What guards its promise now |
| --- | --- | --- |
| `AWalletTakesAnHeirsRefundAsTheReturnOfItsPayment`, `OnlyADeskOfItsAccountStandsInForOneThatHasLeft`, `AnHeirHoldsARefundForAFullMailbox`, `ARefundToAClosedDeskIsNotBothKeptAndOwed`, `BothClientsTakeAnHeirsRefund` | Heirs refund wallets. | `AWalletGetsBackWhatAClosedDeskPassedToAnother`, `AnotherTreasurysDeskSendsWhatItTurnsDownToTheHeir`, `AWalletWithAFullMailboxLosesNoRefund` |
| `AWalletFollowsTwoHeirsInARow`, `WalletsSpendThroughTheHeirOfAnHeir`, `AWalletPaysAroundAClosedDesk`, `BothClientsFollowADeskThatLeaves` | Wallets pay through desks. | `TheHeirOfAnHeirSweepsEveryDebt`, `AWalletKeepsWhatAnAbandonedDeskPaidIt`, `BothClientsGetBackWhatTheyPaidADeskThatLeaves`, `TheInboxListsABounce` |
| `AWalletSendsWhatItTurnsDownToTheHeir`, `AReturnToAClosedDeskStaysWithItsSender` | Wallets return a treasury's money. | `AnEarlierReturnToAClosedDeskStaysWithItsSender` |
| `AClosedDesksHeirTakesNoPaymentThatBounces`, `AClosedDesksHeirTakesNoPaymentThatIsMadeMeanwhile` | An heir's return waits for bounces, lest it take a wallet's payment. | A teller has a sum for each wallet, which the economy attacks. `OnlyItsHeirGivesUpWhatAClosedDeskIsOwed`. Until the sweep, that heir can still say whose an old debt was. |
| `ABouncedReturnWaitsAtAFullDesk` | A desk keeps a return that bounces. | `WhatAFullDeskSendsBackReachesThePayersHeir` |
| `AColleaguesReturnOfTheFirstReleaseIsCreditedOnceByAnyFolder` | A colleague's return needs a tag. | The same without `Once`. Members believe each other. |
| `AWalletsReturnWaitsForAFolderThatShowsItsPayment`, `AnyFolderOfAWalletTakesADesksWordForAPaymentOfTheFirstRelease`, the case `lost-folder-leaves-a-return-waiting` | A wallet's own balance holds a treasury's money. | `AWalletNeedsNoFolderForAPaymentThatBounces`, and `TheMoneyOfEveryReleaseAddsUpAfterTheUpgrade`, where a wallet spends a returned payment before it collects that. |
| `ADebtThatIsCountedTwiceHidesNoOtherDesksDebt` | Shares overlap. | `EachDesksCarryOverReachesTheAccount` |
| `ReturnsThatNothingCoversAreShownApartAndSettledOnce` | An upgraded wallet turns an old payment down. | `MoneyInSuspenseIsShownApartAndSettledOnce`, `AConversionReadsTheFoldersThatItIsGiven`, `ASettlementCountsOnceWhereverTheCarryOverComes` |
| The break "an heir with no key tries the zero one" | One check kept a stranger's bounce out. The rules now check its treasury too. | Its test stays. The break "a bequest counts though its desk stays" took its place. |
| `AnHeirAtItsLimitOfAssetsLosesNothing` | The estate waits in the mailbox, and its desk cannot leave meanwhile. | The same test: it waits in suspense, until a person settles it. |
| `AnHeirTakesEachEarlierPayoutBackOnce` | A bank says which wallet's payout it returns. | The same test: a person settles that one. |
| The upgrade trial's balances | Only a payment of the first release may come back. | One that was in doubt may too, if `fate` says so. That is looser. Each wallet must now spend all at its first try, and is refused a cent more. |
