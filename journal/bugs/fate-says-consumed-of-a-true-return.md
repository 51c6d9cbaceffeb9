# `fate` said `consumed` of a true return that waited

**Found by.** A model that tested [an earlier fix](fate-believes-a-return-of-spent-money.md), which caused it. No release had it.

**How it showed.** `e5b2282` paid a wallet 10, and the new program paid it 80 before the carry-over. The wallet turned both down. `fate` said `consumed` of the 80, whose return waited at the desk.

**Cause.** `fate` took a debt that was short of a return as proof that the money was spent. But money for which an earlier release recorded no debt draws on a newer one too.

**Fix.** While such a return waits, `fate` says `unknown`, and why. The TypeScript client has no desks. (`client/trace.go`)

**Rejected.** To say `returned`. A payee that spends and then returns looks the same, and the desk may never credit that.

**Test.** `TestFateBelievesNoReturnOfSpentMoney`, which now wants `unknown` while the return waits, and `consumed` once it is dropped.

**Cost.** A false return also makes the fate `unknown` while it waits.
