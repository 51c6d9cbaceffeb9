# Outside cases that pin a replaced rule

These scripts were written against earlier releases, and drive the real programs. To speak version 3, their own clients needed a new number in the hello,
one more byte in a `Submit`, and a recovery key where a desk joins. No limit, timing or verdict changed. Two of them pin a rule that is gone:

| Case | The rule that went | What guards its promise now |
| --- | --- | --- |
| `cash-out-stays-owed-to-the-bank.sh` | A bank is whoever one desk lists. The [roster names it](../banks.md) now. The script names none, so it still fails, and passes once it does. | `e2e.TestACashOutOfTwoDesksWagesLeavesTheTreasuryForGood`: the same amounts through two desks, a total of 300, and a shop that gets nothing when the bank spends again. |
| `old-wallet-destroys-a-payment.sh` | A program of the first release may read its mailbox. It is [refused at the hello](../one-version.md), so the script gives no verdict. | `node.TestAClientOfAnotherVersionIsToldWhichSideToUpgrade`: it can consume nothing. |

The first also showed a fault of the new release. It reads the last column of `verify --total`, and that had become the money on its way, so it read 0.
That column now appears only while a payment is on its way.

## Since tellers

| Case | The rule that went | What guards its promise now |
| --- | --- | --- |
| `heir-keeps-a-wallets-refund.sh` | A wallet's money passed through desks. It deletes `trusted_accounts` and keeps `tellers`, which is refused. | `TestAWalletGetsBackWhatAClosedDeskPassedToAnother`, `TestBothClientsGetBackWhatTheyPaidADeskThatLeaves` |
| `wallets-refusal-of-a-leavers-payment-is-lost.sh` | A wallet turned a desk's payment down. The payer recalls it now. | `TestADeskThatHasLeftRecallsAPaymentForItsHeir` |
| `paying-a-future-desk-blocks-leaving.sh` | A new desk credited what it was paid before it joined. | `TestADeskTurnsDownWhatItWasPaidBeforeItJoined`, `TestAPaymentToADeskThatJoinsLaterLeavesNoDebt` |
| `payment-before-joining-is-counted-twice.sh` | The same, and a total needed no tellers. | `TestAPaymentToADeskThatJoinsLaterLeavesNoDebt`, `TestADeskCannotSpendAgainWhatItWasPaidBeforeItJoined` |
| `heir-at-its-asset-limit-loses-the-balance.sh` | Money with no room waited in the mailbox. `balance` now shows the script's 500 GOLD in suspense. | `TestAnHeirAtItsLimitOfAssetsLosesNothing`, `TestAnHeirAtItsLimitKeepsAnEstateInSuspense` |
| `long-line-of-heirs-strands-a-wallet.sh` | A wallet's money passed through desks. It deletes `trusted_accounts` and keeps `tellers`, which is refused. | `TestMoneyFollowsALongLineOfHeirs` |
| `desk-stalls-after-an-outage.sh` | A treasury with no tellers paid a wallet. | `TestADeskPaysAgainRightAfterAnOutage` |
| `two-treasuries-strand-a-wallet.sh` | A treasury with no tellers paid a wallet. | `TestTheWalletPageSpendsTheMoneyOfTwoTreasuries` |
| `wallet-speaks-as-a-desk.sh` | A wallet's money passed through desks. It deletes `trusted_accounts` and keeps `tellers`, which is refused. | `TestOnlyAMemberPaysInAnothersName`, `TestACashOutLeavesTheTreasury` |
| `locked-wallet-leaves-its-key-on-disk.sh` | A payment waited for **Collect**. | `TestNoFileOfTheBrowserHoldsTheKey` |
| `listed-desk-vouches-for-a-payer.sh` | A treasury with no tellers paid a wallet. | `ts/test/draft.test.ts` |
| `fate-calls-an-unmade-payment-returned.sh` | A wallet's money passed through desks. | `TestTheBrowserClientGuessesNoFate` |
| `fate-of-a-repeated-payment-is-wrong.sh` | A wallet's money passed through desks. | `TestTheBrowserClientGuessesNoFate`, `TestFateFollowsAWalletsPaymentAndItsReturn` |
| `reboot-during-a-move-stops-a-shard.sh` | A node that had retired started again. | `TestACleanRebootAtAnyStepOfAMoveNeedsNoOtherOperator` |
| `waiting-returns-keep-out-the-bounces.sh` | A desk paid another treasury's desk directly. It pays it as a wallet now, through a teller, and the shop's heir gets no notes to count. | `TestAFullMailboxTakesItsOwnAccountsBouncesAndNoStrangers`, `TestAFullMailboxTakesALeavingColleaguesNotesAndNoOthers` |

Two more were run on four crowded cores. `full-mailboxes-block-a-desk.sh` gave no verdict in its 110 s, and the right answer when given 300 s.
`wide-accounts-stop-the-network.sh` failed there four times with payments refused as busy, and `871c664` once in two. By two rough pairs, a transition of such an account
costs the nodes 1.5 to 2.5 times what it did, which is not traced. On 14 cores it passes, with 299 transitions a second and no payment over 454 ms.

## Checks that had been lost

A comparison of all tests with those of `871c664` found these, and they are back:

- `TestCellsStayText` and `TestOnlyLongWorkShowsProgress` had been overwritten by a new file of the same name.
- [Nine tests of old money](upgrade.md) had successors that left out their heirs.
- The advice to add another seed, and a payment to a desk whose removal was superseded.

`TestEveryShippedWorkloadIsUnderstood` now allows the keys of tellers to be unsupported, in the two new workloads that have them and in no other.
