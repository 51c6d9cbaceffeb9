# `receive` succeeded, and left an acknowledged deposit in the mailbox

**Found by** a model that checked a record of clients' requests. A listed bank's shard had no majority. `receive` printed nothing and exited with 0, and `inbox` still showed the deposit.

**Cause.** [The fix before](senders-shard-stops-a-recipient.md) postponed the deposit, and `Receive` waited only for the notes that were not postponed.

**Fix.** A note keeps the outage for which it was postponed. `Receive` commits the others, and then returns that error. The same goes for a return whose desk could not be asked about.

**Test.** `TestADepositWhoseSendersShardIsDownHoldsUpNoOtherNote`, which used to expect the success.

**Cost.** None.
