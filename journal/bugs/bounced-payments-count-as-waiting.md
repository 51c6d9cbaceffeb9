# Bounced payments counted as waiting

**Found by** a model testing a desk's leaving. After 5,000 payments had bounced and been credited, `node status` still named the closed mailbox as the deepest, with all of them.

**Cause.** A payment stays in the closed mailbox when it bounces, and the counts took whatever a mailbox holds.

**Fix.** No note counts as waiting in a closed mailbox: not in a node's health, its census, its metrics or the live page. A bounce counts in its payer's mailbox.

**Test.** `TestBouncedPaymentsDoNotCountAsWaiting` in the simulator's traps, which replaces the case `bounced-payments-wait-for-ever-in-a-closed-mailbox.sh`.

**Cost.** Payments that have yet to bounce, and direct notes for an abandoned desk, are in no count either.

**What is left.** The payments keep their room on the disks, [for the same reason as before](closed-mailbox-fills-and-swallows-payments.md).
