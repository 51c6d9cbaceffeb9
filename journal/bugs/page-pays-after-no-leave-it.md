# The page paid after "No, leave it", and dropped its guard too soon

**Found by** a model that used the page in Chromium, with the tellers' host paused.

**How it showed.** After a minute in doubt the page offered to leave a payment. Its order lived for five, and was paid. The block on a like payment ended at that minute too, so a user paid twice.
A payment that never left stayed in doubt for good, and the saved history debited it. A link whose first try was interrupted could never be paid.

**Cause.** The page took "I send no more" for "it will not be paid". Only the teller ends an order.

**Fix.** Once consent has lapsed, the page calls `withdraw`, and it blocks a like payment until the outcome. It asks only about a payment that was refused. See [withdrawing](../withdrawing.md).

**Tests.** The first three in `e2e/wallet_doubts_test.go`.

**Cost.** One more order for each payment that is in doubt for a minute, and one a minute while its teller is silent. A teller that is down blocks the like payment for as long.
