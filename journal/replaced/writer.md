# Tests replaced when the writer took the tellers' rules

Each pinned a rule of wallets that spent through desks. All are in `client/`. Others only changed their set-up: a desk that pays a stranger now has a teller, or pays its bank.

| was | what guards its promise |
| --- | --- |
| `draft_overlap_test.go`, `TestAWalletThatOverratesADeskLearnsBetter` | Nothing need: a wallet has no shares to misjudge. |
| `TestAPaymentThatWasPassedOnComesAllTheWayBack` | `TestAPurchaseThatComesBackIsAsGoodAsBefore`. A shop turns the purchase down, since a wallet no longer can. |
| `TestAWalletCannotSpendWhatItHasReturned` | `TestAnAlteredWalletSpendsItsMoneyOnce`, in which no return of a wallet's counts. |
| `TestOnlyATrueReturnIsCreditedAndOnlyOnce`, with a false note id, number or index | The same test, with a false amount, asset, payee, payer or treasury. A return is now held to a sum, and not to one payment. |
| `TestTheReturnOfADroppedPaymentIsNotCredited`, beside a true payment to the same payee | The same test, beside one to another payee. The first payee may now return as much as it was truly paid, under any name. |
| `TestACashOutIsAPayoutAtEveryDesk` | `TestACashOutLeavesTheTreasury` |
| `TestWhatDesksOwedANewBankCountsAsPaidOut` | `TestANewBankCannotSpendWhatItWasPaid`. Only earlier releases leave debts, and the random economy sweeps those to banks. |
| `TestARefusedBatchLeavesTheDeskOwingNothing` | `TestARefusedBatchLeavesNothingToReturn` |
| `TestARecoveredDeskKeepsItsMoneyAndItsDebts` | `TestARecoveredDeskAndItsWalletsKeepTheirMoney` |
| `TestARecoveredDeskOwesItsBankNothingForWantOfAList` | `TestARecoveredDeskPaysNoBankAsAWalletForWantOfAList` |
| `TestADeskSaysThatMoneyWaitsForRoom`, in `internal/cli/deskd` | `TestADeskSaysThatItHadNoRoomForAnAsset`. That money now goes back. |
| `TestANewBankCannotSpendWhatItWasPaid`, with a running desk that is told nothing | The same test, which has the tellers read the roster first. That is looser: a teller takes up to 2 s to hear of a bank. `TestARunningTellerHearsOfANewBankByItself` shows that it does. |
| `TestAnAlteredWalletNeitherMakesNorDestroysMoney`, which drew all that desks would give | The same test, in which the accounts add up to the tellers' balances. |
| `TestAChainRecordsEachMovement` and `TestGoAndTypeScriptReadEachOthersMovements`, with a wallet's ids | The same tests, without them. An advice has only a payment's `Ref`. |
