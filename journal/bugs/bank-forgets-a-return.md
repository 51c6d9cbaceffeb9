# A bank was told that it had nothing to reconcile, and had forgotten a return

**How it showed.** A recovery loses the transition in which a bank returned a payout, and keeps the return. If the bank's folder is gone too, the payout seems open, and the bank can keep it or pay it out.
[Late rows debit it](../reconciling.md). But `reconcile` said that only after it had written something, and never with `--json`. A bank whose first payout this was heard "This key has nothing to reconcile".

**Tried.** `reconcile` searched the mailboxes of the bank's payers for its stamps, as it does those of its payees. [The patch](bank-forgets-a-return.patch) applies to `0dfbbc2c`. On five nodes, once each:

| What the bank lost | With the patch |
| --- | --- |
| A return that still waits at the desk | It names the desk. |
| A return that the desk has consumed | It finds nothing. A desk that runs, and any teller, consumes at once. |
| Only a deposit, and it still has its folder | It stops and asks for rows, though a repeated deposit is harmless. Operators tell only a note's stamp, and not what it is. |

So it misses the usual case, and holds up a bank that has nothing to fear.

**Why no program of the bank's can know.** In one past the bank returned the payout, the desk consumed that, and the recovery lost the bank's transition. In the other the bank did nothing.
Both leave it the same chain and the same mailbox, and no note of its own waits anywhere. They differ only in the desk's chain, which no outsider may read.

**Fix.** After any recovery, `reconcile` warns a bank on standard error, whatever it has found, and gives the command that its payers must run.

**Test.** `TestABankWithNothingToReconcileIsToldToGetItsPayersRows` in e2e.
