# Tests replaced with the rules of money at tellers and desks

| Test | Why it rejected a right fix | What it checks now |
| --- | --- | --- |
| The three of client/recall_test.go | They ended the period by setting only the tellers' clocks ahead, which must no longer end it. | The payer's clock moves too. One also checks that the tellers' clocks alone end nothing. |
| `TestATellersLiveRecordsDoNotGrowWithItsOrders` | A teller has one more record, `"G"`, whatever its orders. | The same count of all others. |
| The economy's "wrong close" | A desk that joined late may be the heir to which an earlier release's note bounces. That is an opening position, as closing.md says. Seeds 98 and 242 reached it once recalls went otherwise. | Only such an heir may have one, of at most those notes' amounts, and it must still stand still. |
| `TestRecallSaysWhyNothingMoves`, `TestTheWalletPageTakesBackWhatNobodyHasCollected` | They waited for a payment by the payee's `inbox`, which now claims it. | They wait by the payer's `fate`, and check the same. |
| `TestAFormerBankIsNotCreditedOrPaidButCanReturnAPayout` | It had a removed bank's return credited at once. | The return waits in suspense. A part is settled to the wallet, and the rest dismissed. |
| The economy's "wrongly recalled" | Another treasury's desk may turn a credit down though its inquiry opened the account first. | Only if that account has had no order, and has not gone to suspense. |
| `TestCommandsGoThroughADeskAndAStandbyPaysNothingTwice` | It waited for `unclaimed` at a wallet that had run `send`. | It waits for `arrived`. |
| `TestABatchPaysOnceAcrossRestartsAndTakeovers`, `TestARunWithNoIDDoesNotRepeatWhatADeskLeftInDoubt` | Each needs a payment that is signed in an outage, and a payment to a bank now waits for the roster. | The same, with a listed key as payee. |
