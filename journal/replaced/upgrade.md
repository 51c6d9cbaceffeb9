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

Nine of those tests had promises that no test above checks: repeated hand-overs, and returns that reach an heir from a listed key or through the payee's own heir.
They are back in `client/convert_heirs_test.go`. Three rules that they pinned are gone, and the rest is as strict as it was:

| It pinned | Now | Guarded by |
| --- | --- | --- |
| An heir took back an unowed payment only with its exact terms, and left a newer debt to that key alone. | The return draws on the newer debt, and the entry `no_debt` makes that up once it is settled. Until then the key can spend less than it holds. | `TestAnUnowedPaymentThatComesBackToALaterHeirCostsNoNewerMoney`, `TestAnHeirCreditsNoMoreThanAnUnowedPayment` |
| The return of an unowed payment that no folder showed waited, and drew on no debt. | It draws on the debt, and a later return that then lacks one goes to suspense. | `TestAnHeirLosesNoReturnWhenAnUnrecordedOneDrawsOnItsDebt` |
| A listed key's second return of one payment waited, or was dropped. | An heir credits nothing, but enters it as `uncovered`, since it has no tags. A person must dismiss it. | `TestAnHeirDoesNotTakeBackAnUnowedPaymentThatItsDeskDid` |

`TestTheFolderThatPaidHandsOverAfterAnother` has no successor: [a second folder adds nothing](../old-money.md#the-design) to a conversion.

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
| `wallets-old-payment-stays-with-the-heir.sh` | `TestAListedKeysReturnThatNoFolderShowsReachesItsWallet` |
| `listed-keys-return-waits-for-a-listing.sh` | `TestAListedKeysOlderMoneyLosesNoReturnOfANewerPayment` in `convert_heirs_test.go` |
| `old-key-file-lists-a-removed-bank.sh` | `TestTheChainRecordsEveryRemovalOfASender`, and `e2e/removed_test.go` |
| `desk-still-pays-a-messages-id.sh` | `messages_test.go` and `ids_recovery_test.go`. Its form with the third release [has no fix](../old-money.md#where-the-facts-were-never-recorded). |

The case `old-wallet-destroys-a-payment.sh` ran the first release against today's nodes. They now refuse it, so it consumes nothing: `internal/node/version_test.go` guards that.

Two checks pinned rules that [a second look](../old-money.md#what-a-second-look-found) replaced:

| It pinned | Now |
| --- | --- |
| In `TestReturnsThatNothingCoversAreShownApartAndSettledOnce`, spending was charged to a payment that the wallet had not collected. | It is charged to the wages. The test checks both desks' debts, where it checked one. |
| In `TestAWalletThatIsNamedAsADeskStillSpendsItsMoneyOnce`, a listed key's return of spent money went to suspense. | No earlier release paid that key, so the test expects nothing there. |
