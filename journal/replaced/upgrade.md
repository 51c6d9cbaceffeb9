# Tests that the conversion and the suspense list replaced

They pinned rules that [are gone](../old-money.md): that a return waits for a listing or a carry-over, and that a hand-over reads the folder. The new tests are in `client/convert_test.go` and `client/suspense_test.go`, unless a file is named.

| Replaced | What guards its promise now |
| --- | --- |
| `payouts_test.go`, and the tests of earlier payouts in `standin_test.go` | `TestAnHeirTakesEachEarlierPayoutBackOnce`, `TestAnEmptyDeskCannotLeaveUnconverted`, `TestAPayoutThatNoFolderShowsGoesToSuspenseAndOnToTheNextHeir` |
| `unowed_test.go`, `overdrawn_test.go`, and the last two tests of `newcomers_test.go` | `TestWhatAListedKeyWasPaidWithoutADebtIsInSuspense`; `TestNoOrderOfEventsCountsMoneyTwice` in `client/internal/upgrade` |
| The tests of `uncarried_test.go`, and the two of a first release's return in `carry_test.go` | `TestACarryOverProvesTheReturnsThatWentToSuspense`, `TestAWalletThatNoEarlierReleasePaidGetsNothingIntoSuspense` |
| `TestABounceOfAnEarlierReleaseWaitsForTheFolderThatPaid` | `TestABounceWithNoSaltIsReadFromItsFolderOrGoesToSuspense` |
| `TestAWalletsFolderCreditsTheReturnOfAPaymentOfTheFirstRelease` | `TestAWalletsFolderProvesItsPaymentsOfTheFirstRelease` |
| The end of `TestAWalletThatIsNamedAsADeskStillSpendsItsMoneyOnce`, where the return waited | The same test: it is in suspense, and not credited. |

These scripts of known bugs are deleted. Those that ran the third release against today's nodes can no longer be set up.

| Script | What guards its promise now |
| --- | --- |
| `carried-debt-is-counted-twice.sh`, which passes | `TestAWalletThatCollectedOldAndNewMoneyTogetherSpendsAllAtTheFirstTry` in `draft_overlap_test.go` |
| `hand-over-skips-the-carry-over.sh`, which passes | `TestACarryOverProvesTheReturnsThatWentToSuspense` |
| `second-heir-cannot-carry-over.sh`, which passes | `TestTheLastHeirCarriesOverWhatNoHeirBeforeItHas` in `tally_test.go` |
| `short-carry-over-leaves-a-return-waiting.sh`, whose return is now in suspense | `TestAReturnThatACarryOverLeavesShortIsSettledOnce` |
| `wallets-old-payout-stays-with-the-heir.sh` | `TestAPayoutThatNoFolderShowsGoesToSuspenseAndOnToTheNextHeir` |
| `heir-drops-an-old-desks-payout.sh` | `TestAnHeirOfAnUnconvertedDeskDropsNoReturn`, and `e2e/releases_test.go` |
| `listed-wallet-cannot-spend-old-money.sh` | `TestWhatAListedKeyWasPaidWithoutADebtIsInSuspense` |
| `wallets-old-payment-stays-with-the-heir.sh`, `listed-keys-return-waits-for-a-listing.sh` | `TestAListedKeysReturnThatNoFolderShowsReachesItsWallet` |
| `old-key-file-lists-a-removed-bank.sh` | `TestTheChainRecordsEveryRemovalOfASender`, and `e2e/removed_test.go` |
| `desk-still-pays-a-messages-id.sh` | `messages_test.go` and `ids_recovery_test.go`. Its form with the third release [has no fix](../old-money.md#where-the-facts-were-never-recorded). |

The case `old-wallet-destroys-a-payment.sh` ran the first release against today's nodes. They now refuse it, so it consumes nothing: `internal/node/version_test.go` guards that.
