# One operator's "full" was taken for the word of all

**Found by** models testing the core, and a record of requests.

**How it showed.** One low disk made a teller refuse long memos for good, and a desk leave overdrafts in doubt. Notes to an empty mailbox were refused while one archive was down.

**Cause.** A writer dropped its transition at the first `DiskFull`. A replica that owes a chain's past counts consumed notes toward the quota, and clients stay with an operator that says `MailboxFull`.

**Fix.** A writer believes `DiskFull` once all within its reach have said it, or after half its timeout. Such a replica says `NotReady` to a direct note, and takes payments up to twice the quota. To have clients move on after `MailboxFull` was rejected: each operator counts shares apart, so one sender would get five.

**Tests.** `TestAWriterOffersOthersTheTransitionForWhichFourOperatorsHaveNoRoom`, and `TestAMailboxIsNotFullOfNotesThatOneReplicaCannotJudge` in the simulator.

**Cost.** When all disks are low, a writer learns that after five tries.

**A wrong first fix** believed a majority, in Go and in TypeScript. A model checking a record showed that operators say `DiskFull` while they still vote, so three or four low disks refused what another would have taken.
The TypeScript test is in `ts/test/lowdisks.test.ts`.
