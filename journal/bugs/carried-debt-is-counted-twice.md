# A wallet counts a carried debt twice, and its payment comes back (open)

**Found by** the independent check's upgrade from `e5b2282`. The check [then allowed four payments](upgrade-check-was-fitted-to-its-failures.md), which hid it.

**How it showed.** Two desks of the first release each paid a wallet 10. It collected one payment only after its upgrade. After the carry-over it paid all 20, and they came back. No money is lost.

**Cause,** by reading. The wallet records a desk's share as it collects the payment, and `readMessage` in `client/carry.go` adds the whole carried debt to that. So it draws more on that desk than the desk owes.

**What has been tried.** At first a message backed only what no other share did. A doubled share then hid another desk's debt, which stranded money. `51b4505` believes each desk in full, so that a return corrects the share.
Nothing shows that a safe fix is impossible.

**Tests.** `money/carried-debt-is-counted-twice.sh` in knownbugs. The upgrade check's "each needs only one payment" shows it if a wallet's random balance happens to draw on such a share.
