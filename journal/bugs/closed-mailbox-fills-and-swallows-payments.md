# A closed mailbox filled, and then swallowed payments

**Found by.** A model that tested the money rules on real processes.

**How it showed.** With a low quota, 25 of 40 saved payments to a desk that had left never came back, while `fate` said `returned`.

**Cause.** A payment must enter the closed mailbox to bounce, and stays there. So the mailbox filled, and later payments waited for room that nobody could make.

**Fix.** A closed mailbox has no quota. It takes only payments and bounces, and repeats of what was consumed.

**Test.** `TestAClosedMailboxBouncesPaymentsPastItsQuota`.

**Rejected.** Deleting what has bounced would free the disk too. But a replica that lacked a payment could not tell that from a loss, and it would weaken the rule that
the simulator checks most.

**Cost.** Bounced payments stay on the disks, bounded only by their senders' tokens, like notes for a key that never collects.
