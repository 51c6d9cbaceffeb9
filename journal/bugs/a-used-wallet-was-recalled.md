# A wallet that had been used lost its wages to a recall

**Found by** testers, on real processes. The wallet had only asked for prices, or had only run `wallet protect`, or had read its balance while all disks were full.

**Cause.** Each call left the sign of use by itself, and the newer ones did not. A look and a check open no account. And full disks turn a sign down, which a later recall did not allow for.

**Fix.** A wallet shows its use wherever it asks a teller, in Go and TypeScript. An operator that turns down a chain's first control write, while no majority has room, records the time.
Before it grants a recall, the teller asks each operator for that time, and counts the claim period from there.

**Why the period only begins again.** Keys are free, so an operator cannot keep a record for each sign on a disk that is full. Addresses share 4,096 records.
To count a shared record as a use would end every recall for good after one flood. The owner was warned, and has a whole period to use the wallet again.

**Cost.** A recall that is due asks each operator one small question. After full disks, a recall may have to wait for one more period. The record does not move with its shard.

**Tests.** `TestAnyUseOfAWalletClaimsWhatItIsPaidLater` and its twin for TypeScript, `TestTheClaimPeriodBeginsAgainOnceFullDisksHaveTurnedASignDown`, `TestASignThatWasTurnedDownBeginsThePeriodAgain`.
