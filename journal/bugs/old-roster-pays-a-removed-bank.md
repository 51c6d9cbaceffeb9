# An old list of members paid or credited a removed bank

**Found by** a model testing the operator's tools and changes of members. 31ef0d4c has all four cases.

**The rule.** Money that names a bank is judged by a roster that was read after it was asked for, or after the teller's notice of a change.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A desk on a slow line paid up to 25 payouts that were asked for after the removal. | One read served every payment that was queued when its answer came. | It serves those that were queued when it began. | `TestARosterThatWasReadBeforeARemovalServesNoLaterPayment` |
| A teller paid a cash-out long after the removal, while the roster's shard had no majority. | Only the notice of the change waited. | Each note from or to a bank waits with it. Other orders go on. | `TestATellerThatCannotReadAChangeOfBanksPaysNoBank` |
| A desk credited a removed bank's return, which belongs in suspense. | Deposits had the roster read for them, and returns did not. | Both have. | `TestARunningDeskJudgesAReturnByTheLatestRoster` |
| With answers of 1.2 s, a command never learned of a new bank or desk, so each payout came back. | A claim dropped its read of the roster after a second. | It gives up only once its own shard has answered a later question. | `TestADeskThatStartsOnASlowLineKnowsOfANewBank` |

**Cost.** Reads overlap, up to four a second. At first they did not, and a model testing that saw 16 of 60 payouts saved at the first try on a line of 1.5 s, where 40 had been. While the roster's shard is silent, a bank's returns wait at a desk, and a claim takes one read longer.
Anyone can send a teller that notice, and so hold up its cash-outs for the rest of such a silence.

With 5 payouts and 10 other payments a second and the default timeout, in one run each, the others' median on a line of 0.9 s went from 1.4 to 1.9 s. On one of 1.5 s, 34 of 60 payouts were saved at the first try, against 25.
On one of 2.5 s a read and a commit outlast the timeout, and all 180 payments ended in doubt, against 32. Such a line needs a longer timeout.
With a token of 3 a second, 12 of 60 payouts were saved in time, against 31 before reads overlapped. At rates of 2, 4, 5 and 7 the two were close. Each was one run.

**What is left.** While that shard is silent, a teller treats a bank that was just added as the wallet that it was, since it cannot know which notes concern it.
