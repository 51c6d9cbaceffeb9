# Tests that changed with the rule that every party must list

| Test | Change | What guards its promise now |
| --- | --- | --- |
| `TestABankWithNothingToReconcileIsToldToGetItsPayersRows` | Deleted with the warning that it read. | `TestABankCreditsNoEarlierPayoutUntilItsPayerHasListed`: the payers are named, and the payout waits. |
| `TestABankThatHasKeptAPayoutWhichItHadReturnedIsDebitedByLateRows` | Only a bank with `ReconcileAlone` can still keep one, so it uses that, and has no TypeScript half. | The same test, and the one above for both clients. |
| `TestALoneKeysLastReturnIsNoSignOfALoss` | A payee whose chain has begun is now always asked. | It requires that this payee is not said to be ahead. Its deliberate break is still caught. |
| `TestAReturnThatTakesALostPaymentsNumberHidesNothing` | For that reason its break was no longer caught. | It now requires that the payee is said to be ahead. |
| `TestABanksLateRowsAreToldFromNewPayoutsOfTheSameNumbers` | It must give up on the bank, which it could pass over before. | Its assertions are the same. |
| `TestAnIdleTellerReleasesItsOffersAfterLateRows` | The order that wakes the host pays a wallet, since one to the unheard desk now waits. | Its assertions are the same. |
| The client tests' `reconcile` | It also gives the rows of the banks that the test has named. | `TestAPayoutThatABankHasConsumedIsPaidOnce` shows that those are needed. |

The testers' scripts `bank-keeps-a-payout-that-it-returned` and `heir-credits-a-banks-repeated-return` reconcile a desk with no bank's rows, which now exits with 4.
The control of `consumed-payout-is-paid-twice-after-reconcile` has the bank receive with no payer's rows. Copies that give those rows expect the same balances.
