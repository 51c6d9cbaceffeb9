# Old money that no record proves is called unproved

**Problem.** Seven known faults were of one kind. An earlier release had not written some fact down, and the program filled the hole with its likeliest guess.
An heir took 400 as its own, a total of 100 became 200 and was marked final, and `fate` said `arrived` of money that had come back.

**Rule.** Where no record proves an answer, the program says so: by a question, by suspense, by a refusal, or by "at most" or `unknown`.

| Hole | Tried or weighed | Chosen |
| --- | --- | --- |
| What a leaver decided about its payments to a late joiner | Matching the sums in its estate spared an heir some questions. But a settled entry and a dismissed one leave the same sums. | The heir always asks. The entry has no amount, so it counts in no total. |
| Whether a leaver paid out of suspense | The heir could mark estates as it consumes them, but an old estate may still wait in its mailbox. The roster does not say when a desk left. | Each estate now says that it lists all such payments. Without that word, a leaver's payment that comes back goes to suspense. |
| Whether one wallet paid another | [No rule finds the right debts](bugs/carry-over-inflates-the-total.md). | The carry-over refuses while a key's surplus is unexplained. |
| Whether a refund came back | A sale's totals do not lead to its refunds' records, and those may be in an archive. | New totals carry a mark of being exact. One that began without it is "at most". |
| Whether a passed-on payment came back | The heir's notice could count, but any key could send one, and a full mailbox may have lost it. | `fate` is `unknown` once the desk that passed it on has left. |
| Which payments a wallet never credited | Naming a range of the desk's transitions would fit any message, but needs a scan of the register, which the rules lack. | One record for each payment, and a message that names up to 15,000. |

**Heirs that the sixth release reviewed** are reviewed once more, about their leavers only. That release could have dropped a question, and a desk could leave with the fifth's program afterwards.
A question that the earlier review put, and that is still listed or was answered, is not put again. No earlier program connects any more, so there is no third review.

**A wrong guess.** The plan was to suspend only the returns of the fifth release's leavers. But the sixth release's estates look the same unless they happen to list such a payment, so those go to suspense too.
Desks that handed over before the heir's conversion are spared, since nothing could pay out of suspense then. Likewise the sixth release's refunds are "at most", although it counted them rightly.

**Costs.** An heir of an upgraded treasury may have one more entry to dismiss for each late joiner. A repeat from another state folder may read one transition, to see whether its payment had a `Ref`.
A desk that began with tellers never does. New payments cost nothing more.
