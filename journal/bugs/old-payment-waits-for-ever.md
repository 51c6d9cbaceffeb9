# `fate` said `waiting` for good of a payment that had arrived

**Found by** a model testing the fixes for money. A phone that was two minutes fast paid a friend just before the upgrade. A host of `31ef0d4c` that ran after a newer one did the same.

**Cause.** That release recorded no credit to an open account. The teller took a payment with no record for such a one if its `Ref`, which has the payer's time, was older than its own first record.
Until that first record it called every payment `arrived`, also one still between two tellers.

**Fix.** A question carries the time of the payer's verdict, by the teller's clock. Each of a teller's transitions records its number, so a gap shows an earlier host, and moves the time on.
To answer by the payee's account would tell strangers of it again. To move the time at every takeover would call a backlog `arrived`.

**Test.** `TestAPaymentWithNoRecordHasArrivedOnlyIfAnEarlierHostRanSince`.

**Cost.** About 15 bytes in each of a teller's transitions. A payment that is between two tellers just as its payee's is upgraded can still be called `arrived` early.
