# Six answers that misled

**Found by** models that tested the commands, and the bank's service.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `teller control --freeze` called a desk frozen, which still paid. | Every address has a home, which records controls for an account that a desk does not pay from. | The client refuses a freeze or a limit for a member of that treasury. | `TestADesksAddressIsNeitherFrozenNorLimited` |
| An earlier key's `recall` timed out, and blamed the teller. | Its home denied it at once. Both clients looked only for an advice, which goes to the new key. | They heed that denial, as for an order. | `TestAnEarlierKeysRecallSaysThatItWasReplacedInBothClients` |
| `status` had two tellers of each number. | Each treasury numbers its own. | Each treasury has a table, and JSON names it. | `TestStatusNamesEachTellersTreasuryIfThereAreSeveral` |
| After two recoveries, `inbox` and `receive` left out a payment. | They looked at the first key and the last. | They look at each. | `TestReceivePrintsWhatWaitedForEachEarlierKey` |
| A desk that had left saw `settled` for a payout that its heir had got back. | A bank returns to the heir, and the desk can read neither's notes. | Its payouts are `unknown`, and the reason says how far they had got. | `TestADeskThatHasLeftDoesNotCallAPayoutSettledThatWentBackToItsHeir` |
| After late rows, an idle teller kept offers reserved. | A host takes the chain back only when a note waits. | `reconcile` leaves the teller an empty message. | `TestAnIdleTellerReleasesItsOffersAfterLateRows` |

**Turned down.**

- The teller could refuse a member's controls itself. But a key that was frozen as a wallet must still be thawed, and a new reason changes the format.
- An idle host could check each second whether it is fenced. It would then stand by, and still wait for a note.
- A bank could tell the leaver too. That is a second note for one return, to a closed mailbox, whose room is never freed.

**Cost.** A freeze takes one more read. If no majority answers that, the freeze goes on after the timeout. The fate of a payout takes one more read too.
