# A leaver's refused payout was lost

**Found by.** A model that read the project's own records, which admitted it. Another showed it on real processes.

**How it showed.** A desk paid a bank that it listed, and left. The bank turned the payout down, and nobody got the money.

**Cause.** A payout leaves no debt, and the heir cannot check the leaver's tags, which are keyed with its secret. A desk could also leave with no heir after a payout.

**Fix.** A desk adds up its payouts to each bank, and hands those sums over. The heir takes back at most that much, which is what the desk itself could have.
A bounce is held to the same sum, or a bank could return a payout unconsumed, leave, and have it credited twice. The sums are kept apart for each
paying desk, or a bank could return an heir's own payout once by the sum and once by its tag. A desk with such a sum needs an heir. If it holds nothing else,
`apply` names one, and sends the key and the sums in one note. It does not wait for the heir, which lets that desk's returns wait for the note instead. (`client/bequest.go`)

**Test.** `TestAnHeirTakesBackAPayoutOnlyOnce`, `TestAnHeirIsNotCreditedWithTheBounceOfAPayoutThatCameBack`, `TestAnEmptyDeskNamesAnHeirForAPayoutThatComesBack` and `TestAReturnWaitsForTheBequestThatItNeeds`.

**What failed.** At first such a desk was refused until it had handed over. That broke the promise that an empty desk may leave after a payout.
Asking whether each payout was consumed would not do in its place: the bank may hold a return that nobody else can see.
The first fix also left out [the payouts of earlier releases](earlier-payouts-do-not-come-back.md).

**Cost.** One record for each bank and asset, and one more note in a hand-over. Once `apply` has sent that note it cannot be undone, so a rival change
that comes first in that moment leaves the desk leaving.
