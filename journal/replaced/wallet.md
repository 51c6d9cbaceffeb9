# Tests that wallets' orders replaced

| test | the rule that it pinned | what guards its promise now |
| --- | --- | --- |
| The case `books/wallet-picks-the-offline-desk.sh` | A wallet chooses among the desks that owe it. | `TestAWalletSpendsWhatOfflineDesksPaidIt`, in which no desk runs |
| `TestAWalletLearnsWhoseMoneyAPayeeAccepts` | A wallet returns a treasury's money, and its payer learns from that. | Wallets return none. `TestADeskIsPaidWithItsOwnTreasurysMoneyAtTheFirstTry` has its second half, and `TestOnlyAnUnclaimedPaymentIsRecalledAndOnlyOnce` gets back what a payee ignores. |
| `TestWagesThatWereCreditedFromAnyoneCanBeSpent` | A wallet records shares of a treasury that it does not trust. | `TestAWalletNeedsSomeoneToTrust`: the money waits in the account until it does. |
| `TestAnUpgradedWalletSpendsAllItsMoneyOfTheSecondTreasury` | A wallet records each owing desk's treasury. | The same test, after a sweep. No such record is read, since each desk sweeps to its own tellers. |
| `TestAWalletSpendsAllThatOneDeskOwesItPast64Bits` | Shares | `TestAWalletSpendsAnAccountOfOver64Bits` |
| `TestFateBelievesNoReturnOfSpentMoney` | A wallet's return draws on a debt. | `TestFateBelievesNoWalletThatReturnsWhatIsInItsAccount`, `TestFateBelievesNoEarlierReturnOfSpentMoney` |
| `TestFateFollowsAPaymentThroughDesksAndBack` | Parts, passed on by desks | `TestFateFollowsAWalletsPaymentAndItsReturn` |
| `TestAPassedOnNoteIsNeverFromItsDesk`, `TestACashOutThroughTwoDesksLeavesTheTreasuryForGood` | Desks pass payments on. | The same checks through a teller, under new names. The cash-out restarts the tellers, which hear of a new bank only after 2 s. |
| `promisecheck`'s wallet that credits nothing, its vaults and its other payees of desks | A desk pays a wallet's mailbox. | Those keys are banks of their accounts, and the checks are unchanged. |
