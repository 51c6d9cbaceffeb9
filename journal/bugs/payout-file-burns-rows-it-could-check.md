# A payout file was paid in part, though its bad row could have been found

**Found by** a model that tested the clients.

**How it showed.** With no tellers, the rows to wallets were refused for good, and the others paid. So was a row to a sender whom `desk recover` had forgotten.

**Cause.** The check routed each row as if to the desk itself, which returned before those rules.

**Fix.** It does that only for members, and uses the desk's own list of senders.

**Test.** `TestAPayoutToAWalletPaysNothingWhileTheTreasuryHasNoTellers`.

**Cost.** None.
