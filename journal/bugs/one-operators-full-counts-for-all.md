# One operator's "full" was taken for the word of all

**Found by** models testing the core, and a record of requests.

**How it showed.** One low disk made a teller refuse long memos for good, and a desk leave overdrafts in doubt. Notes to an empty mailbox were refused while one archive was down.

**Cause.** A writer dropped its transition at the first `DiskFull`. A replica that owes a chain's past counts consumed notes toward the quota, and clients stay with an operator that says `MailboxFull`.

**Fix.** A writer believes `DiskFull` of a majority, or of all that it reaches in half its timeout. Such a replica says `NotReady` to a direct note, and takes payments up to twice the quota. To have clients move on after `MailboxFull` was rejected: each operator counts shares apart, so one sender would get five.

**Tests.** `TestAWriterOffersOthersTheTransitionForWhichTwoOperatorsHaveNoRoom`, and `TestAMailboxIsNotFullOfNotesThatOneReplicaCannotJudge` in the simulator.

**Cost.** When all disks are low, a writer learns that after three tries.
