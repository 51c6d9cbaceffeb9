# A desk that had handed over could never leave once its mailbox was full

**Found by.** A model that tested the clients on real processes.

**How it showed.** Payments filled the mailbox of a desk that had handed over. A colleague paid it too, and left. The desk's `apply` then waited for ever for that payment, and its wallets could not spend.

**Cause.** A desk leaves only once all that an earlier leaver paid it has arrived. That needed room, which only its own closing would make.

**Fix.** A leaving desk's mailbox takes its own account's notes past the quota, as a closed one takes all.

**Test.** `TestALeaverWithAFullMailboxGetsWhatAnEarlierLeaverPaidIt`. Its first form passed without the fix, since a small payment fits into the share of a second token.

**Rejected.** Having the leaver consume payments to make room. Its debts are with its heir by then, so it would turn down its wallets' payments as not owed, and others could fill the room again.

**Cost.** A desk's colleagues can fill its mailbox past the quota while it is leaving. Nodes that have restarted learn of the leaving when it hands over again.
