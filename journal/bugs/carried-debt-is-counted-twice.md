# A wallet counts a carried debt twice, and its payment comes back (open)

**Found by** the independent check's upgrade from `e5b2282`. The check [then allowed four payments](upgrade-check-was-fitted-to-its-failures.md), which hid it.

**How it showed.** Two desks of the first release each paid a wallet 10. It collected one payment only after its upgrade. After the carry-over it paid all 20, and they came back. No money is lost.

**Cause,** by reading. The wallet records a desk's share as it collects the payment, and `readMessage` in `client/carry.go` adds the whole carried debt to that. So it draws more on that desk than the desk owes.

**What has been tried.** At first a message backed only what no other share did. A doubled share then hid another desk's debt, which stranded money. `51b4505` believes each desk in full, so that a return corrects the share.

**Fixed in part.** A wallet now records the share that it had when a desk's message came. While its shares add up to more than its balance, it pays without those amounts if it can.
No share is lowered, so nothing is stranded. That mends the history above, in Go and in TypeScript. (`client/draft_overlap.go`)
A first version recorded at most the carried sum, which is too little if the desk carries over less than it paid.

**What is left.** That share may also hold a payment which the desk made between its upgrade and its carry-over. The wallet cannot tell which release made a note, so a payment that needs that money too
can still come back once for each desk. The upgrade check has such payments, and failed in 3 of 3 runs with this fix.

**Rejected.** A second message with the desk's whole debt, to which the wallet lowers the share. If the wallet consumed a later payment first, that money would be stranded.

**Cost.** One more record in such a wallet's register, for each asset.

**Tests.** `TestAWalletThatCountedADebtTwiceSpendsAllAtTheFirstTry` and two in `ts/test/draft.test.ts` fail without the fix. `money/carried-debt-is-counted-twice.sh` in knownbugs shows what is left. The upgrade check's "each needs only one payment" shows it if a wallet's random balance happens to draw on such a share.
