# A desk whose removal was superseded could stay leaving

**Found by.** A model that tested the ledger on real processes.

**How it showed.** A desk applied its own removal, and that ended without a verdict. Another change then came first, so the repeat was refused and the desk stayed a member. But it consumed no payments, and deposits to it were refused.

**Cause.** The first try has the chain say that the desk is leaving. Only the call that said so takes it back. The repeat finds the account at a later version, and never looks at the chain's word.

**Why it stayed open.** The small fix is to withdraw that word whenever a removal is superseded. That was rejected on reading, and not built. The word does not name the change that it is for, so repeating an old change could withdraw it while a newer removal is in doubt. The desk would consume money, and that removal could then close its chain.

**A failed attempt.** A record beside the word named the last version of the account whose amendment could rely on it. A superseded repeat took the word back once the account had
reached that version. That passed the case, and was reverted before any release had it:

- It could lose money. `04f6aac` submits the removal of a desk that is already leaving with no claim and no transition, so nothing shows that it relies on the word. If that removal is in doubt, a repeat
  of the older change lets the desk consume, and the removal can then close its chain. This comes from reading that release. `f7033b7` and `2215f96` give the word again, which the attempt noticed.
- A model that tested it found that the refused repeat fenced a running desk and did not say so, and that a desk still stayed leaving if its key was recovered between the tries.
- It could not help a desk whose first try had sent its bequest, since the heir may have added those sums to its own.

No client can rule out a removal in doubt that left no trace. A safe fix needs operators to refuse a removal unless the word that it relied on still stands, which changes the protocol.

**Other paths, by reading.** Another member can remove a desk only with `--abandon`, which relies on no word. A call takes back only the word that it gave itself, and a second call of `f7033b7` or later fences it first.
One of `04f6aac` does not. So that release's `apply` must not run at the same time as a newer `apply` or `hand-over` with the same key.
A model then showed that on real processes, with two `apply` commands on stalled links: the desk was removed with a payment of 5 that it had consumed. `hand-over` was not tried.

**Fix.** [A removal names the leaver's head](../farewell.md), and operators check it.

**Tests.** `TestADeskWhoseRemovalIsSupersededGoesOn` and `TestNoWriterTakesMoneyWhileARemovalIsInDoubt`.
