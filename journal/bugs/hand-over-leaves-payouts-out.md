# An earlier release's payout was still lost, or went to the wrong party

**Found by.** A model that tested the last fixes, and one that tested the money rules, on real processes. The last two ways were found by reading while those were fixed.

**How it showed.** Release `04f6aac` paid out, the desk left, and the payout came back.

| What else happened | Result | Cause |
| --- | --- | --- |
| `04f6aac` handed over, and the desk then paid its heir a message. | lost | Any later note to the heir passed for this release's hand-over. |
| `04f6aac` handed over, and then this release did, with the folder that paid. | a wallet's money went to the heir | A repeat wrote no sums, since it could not tell which the heir had. |
| The bank left too, and its heir sent the return on. | lost | Only a sum let an heir speak for the bank, and a mark did not. |
| A standby paid it, and handed over. The desk's main folder had paid that bank more. | lost | The folder showed the payout, so it got no mark. But the sum was larger than the folder's, so it was not raised. |
| A standby paid it after the sums began, and the bank left without consuming it. | lost | A mark did not hold a bounce. |

**Cause.** Each step guessed what the heir knew from something else: that a note had gone to it, or that a folder showed a transition.

**Fix.** One rule: each payout is in a sum or under a mark, and whatever comes back under a mark is credited or waits.

- A hand-over records the transition up to which that holds, and a desk cannot leave with an earlier release's payment past it.
- It reads from the chain which sums have gone to the heir, and adds only what its folder shows beyond those.
- It leaves out the marks only if its folder shows the whole chain and no sum has gone yet.
- A return that no sum covers waits until the heir lists the key that it came from, and is then that key's deposit. (`client/payouts.go`, `client/draft_payouts.go`)

**Test.** Those in `client/payouts_test.go`. They also repeat hand-overs, hand over from two folders, claim a return again, and have a stranger forge one.

**Rejected.** To credit the return from the bank's heir because the bank is listed. That heir is not listed, and could name any amount.

**What is left.** A desk that left under an earlier release has sent no marks, and can send none. Its heir drops a return that no sum covers, unless it lists the sender. To let all such returns wait
would let any stranger fill the heir's mailbox for good. `knownbugs/cases/money/heir-drops-an-old-desks-payout.sh` shows it.

**Cost.** One more transition in a hand-over, and one record. A repeat reads the whole chain twice. More banks get a mark, so their false returns wait in the heir's mailbox, where they were consumed before.
