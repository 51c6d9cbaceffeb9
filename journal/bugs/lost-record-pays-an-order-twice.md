# A wallet's repeat paid again after a recovery

**Found by** a model testing the operator's tools. Eight wallets repeated their ids as the runbook says, and the shop was paid twice by some.

**Cause.** Only the id's record, on a side chain, knew the order's random `Ref`. The recovery lost that shard, and kept the teller's.

**Fix.** The `Ref` follows from the key and the id, so the teller's verdict is enough. For a week after a recovery, a wallet with several sources looks in its history for the one that has that verdict. Its own ids then need an archive. (At first that had no end, which a tester found.) See [the design](../half-recovered-payments.md).

**Test.** `TestAnOrderWhoseRecordIsLostIsNotPaidAgain`, `TestTwoSlowTellersDoNotShortenAnUndatedPaymentsPeriod`.

**Cost.** A teller that has archives searches their index for each order under an id that does not name its source. The index's pages stay in the operators' stores, so a new order needs none of their archives.
In one small trial on three crowded cores, 40 wallets made 400 such orders in 2.0 and 2.5 s with no search, and in 1.9 and 1.6 s with searches and all five archives out of reach.
That index fitted the teller's cache. Past about four million records each search costs a read for each of the index's runs, which was not measured.

**A bug that it caused.** In that week even the repeat of an id whose record had survived read the whole history, and so was in doubt while no archive answered.
Both languages now read the record first (`TestARepeatWhoseRecordOutlastsARecoveryNeedsNoHistory`). That is one read more in that week. A new id still needs the history (`TestKnownAWalletsNewIDNeedsItsHistoryAfterARecovery`).

**A gap in the fix.** A model working on lost debits found that a node which loses nothing may never hear of a recovery, since the news travels in each shard's feeds. The wallet asked its tellers' nodes.
So with the record lost and the teller spared, it did not look, and paid again from its own balance. It now asks the node of the record's shard (`TestAnOrderIsNotPaidFromAnotherSourceIfOnlyItsRecordsNodeIsRestored`, in both languages).
An id whose record's node was spared then needs no archive either.
