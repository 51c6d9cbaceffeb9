# A desk whose removal was superseded can stay leaving (open)

**Found by.** A model that tested the ledger on real processes.

**How it showed.** A desk applied its own removal, and that ended without a verdict. Another change then came first, so the repeat was refused and the desk stayed a member. But it consumed no payments, and deposits to it were refused.

**Cause.** The first try has the chain say that the desk is leaving. Only the call that said so takes it back. The repeat finds the account at a later version, and never looks at the chain's word.

**Why it is open.** The small fix is to withdraw that word whenever a removal is superseded. That was rejected on reading, and not built. The word does not name the change that it is for, so repeating an old change could withdraw it while a newer removal is in doubt. The desk would consume money, and that removal could then close its chain. A safe fix must record the account's version with the word, and leave alone one that has none.

**What to do.** Remove the desk with a new change. The payments that waited then go back: in the case's network, the payer had its whole balance again.

**Test.** `knownbugs/cases/money/superseded-apply-leaves-a-desk-leaving.sh`, which is expected to fail.
