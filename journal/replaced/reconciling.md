# Replaced when payers began to reconcile

The rules are in [Reconciling](../reconciling.md). These pinned the searches that it replaces, or a bug that it ends.

| Was | Its promise | Now guarded by |
| --- | --- | --- |
| `repeat-after-a-recovery-pays-twice.sh` | A repeat in a new folder pays once. | `TestARepeatInANewFolderPaysOnceAfterARecovery` |
| `killed-desks-own-folder-pays-again.sh` | A killed desk's folder does not pay again. | `TestAKilledDesksFolderPaysNothingAgainAfterARecovery` |
| `TestKnownATellerPaysAgainAnOrderWhoseDebitIsLost` | An order pays once. | `TestATellerWaitsAfterARecoveryAndThenPaysNoOrderAgain` |
| `TestARepeatSaysThatItsPayeeHasAPaymentWhoseDebitIsLost`, `TestTheFolderThatPaidSaysNotToRepeatWhatItsPayeeHas` | Nobody is told to pay twice. | `TestAKeysOwnBalanceWaitsForReconcilingInBothClients`, `TestADeskPaysNothingTwiceAfterARecoveryHasLostItsDebits` |
| `TestACrashedDeskSaysThatItsPayeeHasItsLastLostPayment`, `TestTheFolderThatPaidAFileNamesARowThatItsPayeeHas` | The same, of an open transition and of a payout file. | `TestACrashedDesksFolderIsEnoughToReconcile` |
| `TestFateBesideARunningDeskTellsWhatARecoveryLost` | The same, beside a running desk. | `TestRunningDesksWaitAfterARecoveryAndGoOnOnceReconciled` |
| `TestTheFolderThatPaidALostFileSearchesForFewOfItsRows` | A lost file takes few searches. | `TestAFolderWithALostPayoutFileIsReconciledByFewSearches` |
| `TestADepositThatAClosedDeskHoldsIsSavedOnlyIfThatWasAbandoned`, `TestKnownASavedDepositToADeskThatWasAbandonedWhileLeavingIsInDoubt` | A deposit that nobody credits is not confidently called saved. | `TestADepositThatAClosedDeskHoldsIsSavedOnlyByItsReceipt` |

`TestALostPaymentIsNeitherWaitingNorSaved` now wants `fate` to call a lost id in doubt, where it denied it.
The client tests' tellers, and the independent check's library writers, have `ReconcileAlone`. The check's desks and tellers that the program runs are reconciled by the command.
