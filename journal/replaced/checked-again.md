# A second check of what was eased since 31ef0d4c

A model that wrote none of these changes judged them. [The first check](checked.md) has the others.

## Put back

| Change | How it was less strict | Now |
| --- | --- | --- |
| The economy's oracle, for an advice that bounces | It no longer judged the verdict if the advice was of an open account. Nor did it for a desk that gives up or fetches its account. | None of those may undo a credit. |
| The same, for a turn-down from an open account | "Not open" had also shown that no other payer's money goes back. | After each recall, the account must still hold every other credit. |
| The same, for a payment that a wallet's home recalls | It took any credit that its payer had not sent itself for one that was passed on. | Only one that a desk sent. |
| The same, for returns | It took "removed key" for an earlier payout on trust, and let a desk keep its own settled money if the return named another sender. | The key must be a former bank, whose return must not be credited. A desk keeps no such money. |
| The breaks "any member recalls a payment", "a desk's day is not recorded" and "a slow clock begins a day again" | Only unit tests caught them, since no seed met them any more. | The economy catches all three. Each run ends with a desk that asks for others' due credits, and with one that spends across midnight. Seeds and earlier steps are unchanged, and the unit tests stay. |
| The two breaks of revocations that also took out the digests on envelopes | The loss of either rule alone failed no test. | Each is caught alone. `TestAReplicaThatGetsNoRevocationsDoesNotVote` is new, and `TestANodeThatIsNobodysContactHearsFromItsPartners` holds back the node's own questions. |
| `knownbugs/run` | If one earlier release was missing, every case of the run could give no verdict, also the charts' tests that must pass. | Only a case that names the missing release, or a chart's case that lacks a tool. |

The stricter oracle found no bug in the product, on 3,300 seeds of the model and 1,100 each of retail and of roles.
Seed 943 of roles failed under the earlier oracle too, which demanded the recall of a credit that [had gone to suspense](../bugs/suspended-money-has-a-wrong-fate.md). It now demands the refusal, as it did for a question.
All 93 breaks of the economy were run again, and are caught.

## As strict

| Change | Verdict |
| --- | --- |
| The break "a node is ready before it is level" | The field was renamed. It still makes `Level` always true, and the same test catches it with the same symptom. |
| `knownbugs/list` | Nine cases went from `race` to `steady`, which is stricter, and none the other way. Four of the charts' cases must now pass. `replaced-pod-counts-as-a-power-cut.sh` lost a way to pass. |

## The scripts that were removed

Each was compared with its test by reading. All but the last were also taken from history and run once against today's program, and passed.
Only `repeat-calls-a-lost-note-saved.sh` was in 31ef0d4c.

| Script | Its test | What that lacks |
| --- | --- | --- |
| `repeat-calls-a-lost-note-saved.sh` | `TestNothingSaysSavedOfAPaymentWhoseNoteIsLost` | It builds the loss, with no real recovery. It meets it every time, and in both clients. |
| `one-lost-block-stops-all-mending.sh` | `TestNewDisksGetTheHistoryAroundABlockThatIsLostEverywhere` | Real nodes. It wants all that is left, where the script wanted half. |
| `old-payment-is-waiting-for-ever.sh` | `TestAPaymentWithNoRecordHasArrivedOnlyIfAnEarlierHostRanSince` | It has only the teller's rule, and not the time that a client puts in its question. |
| `wallet-from-before-tellers-loses-a-payment-to-recall.sh` | `TestNothingIsRecalledFromAWalletFromBeforeTellers`, `TestAPassedOnPaymentStaysWithAWalletThatHasNotUpgraded` | The earlier release's own program. |
| `saved-deposit-to-an-abandoned-desk-is-in-doubt-for-ever.sh` | `TestADepositThatAClosedDeskHoldsIsSavedOnlyIfThatWasAbandoned` | |
| `cut-off-node-takes-a-revoked-token.sh` | `TestANodeThatWasCutOffAdmitsNoWriteOfARevokedToken` | Real nodes. |
| `tellers-miss-a-change-of-banks-that-a-newcomer-applies.sh` | `TestATellerHeedsAChangeOfBanksThatANewcomerApplies` | |
| `desk-that-cannot-join-spoils-every-total.sh` | `TestATotalIsFinalOnceAllSayThatADeskHasNotJoined`, `TestAMemberVouchesOnlyForADeskThatItCannotHavePaid` | They have the two halves, and not the command that joins them. |
| `late-joiners-money-is-lost-if-its-payer-has-left.sh` | `TestAnHeirAsksAboutWhatItsLeaverNeverEntered` | The earlier releases' own programs. |
| `settled-entry-comes-back-at-the-heir.sh` | `TestAnHeirDoesNotEnterAgainWhatItsLeaverEntered` | The same. |
| `later-auditor-calls-sound-books-wrong.sh` | `TestALaterAuditorGetsLastAnswersFromTheHeir` | |
| `refused-limit-freezes-a-thawed-wallet.sh` | `TestAChangeOfLimitsAloneAsksForNoFreeze`, `TestOnlyAFreezeStandsBesideAThaw` | |
| `two-slow-payments-drop-right-rows-from-statements.sh` | `TestTheShorterStretchIsTheWrongOne` | It has the rule of dating, and no export. |
| `wallet-shows-a-lost-balance-after-a-recovery.sh` | `TestNoWalletShowsABalanceThatARecoveryHasLost` | The recovery is real, and the lost advice is built. |
| `wallets-repeat-after-a-recovery-pays-twice.sh` | `TestAnOrderWhoseRecordIsLostIsNotPaidAgain` | It builds the loss. |
| `one-fast-clock-makes-islands-need-an-archive.sh` | `TestWaitingPaymentsNeedNoArchiveAfterANoteFromTheFuture` | Real nodes. |
| `backdated-notes-stall-a-teller.sh` | `TestBackdatedNotesDelayNoFreshOne`, `TestManyOldNotesTakeFewSearches` | Real nodes, and a long history. |
