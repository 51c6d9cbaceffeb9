# Tests changed for [the last known losses](../losses.md)

| test | what it pinned | what guards it now |
| --- | --- | --- |
| `ADeskThatHasLeftIsRefusedARecall` | The loss itself. | `ADeskThatHasLeftRecallsAPaymentForItsHeir`. |
| The bank tests of `client`, and `ACashOutOfTwoDesksWagesLeavesTheTreasuryForGood` | They had the tellers read the roster, or restarted them. | The same tests, without that help. |
| `OnlyItsHeirGivesUpWhatAClosedDeskIsOwed` | Another treasury's desk keeps quiet about an earlier payment. | The same checks. That desk now consumes the payment unread, or it would turn it down itself. |
| `ANetworkFileFromBeforeTheTellersDoesNotPayADrawnIDAgain` | One kind of device. | `ADeviceThatKnowsNoTellersDoesNotPayADrawnIDAgain`, which adds one that trusts no treasury. |
| `AWalletLearnsItsBalanceAlthoughItsLastAdvicesWereOmitted` | | The same under a longer name, with payments while the mailbox is full. |
| TypeScript's "only the wallet's own teller tells it of money" | An untrusted treasury's advice leaves no entry in the chain. | It leaves none that a reader shows. `ADeviceThatDoesNotTrustTheTreasuryLosesNoAdvice` has a forged one too. |
| `APaymentThatFullDisksRefuseHoldsUpNoConsumption` | A lone key signs for an `nrpay1.` id with no record. | The same checks of a payment with no id, which is still signed at once. |

The economy's new acts redraw its runs. The same test and seeds catch every break, but for these another check fires first.

| break | symptom before | symptom now |
| --- | --- | --- |
| a bounced return is dropped | return dropped | money made or lost |
| the archive is not searched | rewritten | false verdict |
| the latest id counts as new | rewritten | not told |
| a refusal leaves no verdict | wrong account | not told |
| a paid order leaves no verdict | an id paid twice | not told |
| an open account is recalled from | wrongly recalled | false answer |
| an estate lacks the payouts | money made or lost | return dropped |

The economy's judge no longer calls a foreign desk's `PayeeIsDesk` return dropped, since that money is now at the teller. The sum of all money, and the check that none is stuck, stand in for it.
