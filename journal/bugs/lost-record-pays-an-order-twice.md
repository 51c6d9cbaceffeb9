# A wallet's repeat paid again after a recovery

**Found by** a model testing the operator's tools. Eight wallets repeated their ids as the runbook says, and the shop was paid twice by some.

**Cause.** Only the id's record, on a side chain, knew the order's random `Ref`. The recovery lost that shard, and kept the teller's.

**Fix.** The `Ref` follows from the key and the id, so the teller's verdict is enough. After a recovery, a wallet with several sources looks in its history for the one that has that verdict. See [the design](../half-recovered-payments.md).

**Test.** `TestAnOrderWhoseRecordIsLostIsNotPaidAgain`, `TestTwoSlowTellersDoNotShortenAnUndatedPaymentsPeriod`.

**Cost.** A teller that has archives searches their index for each order under an id that does not name its source. Such an order then needs one operator's archive to work. This was not measured.
