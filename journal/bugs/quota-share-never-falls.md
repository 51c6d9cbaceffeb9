# A sender's share of a mailbox never fell

**Found by** a model that tested the disks, by reading. A mailbox that stayed a little over half full would in time refuse its steady sender, though that one's notes had long been consumed.

**Cause.** Shares only grew, until the mailbox was under half of its quota.

**Fix.** A stored note does not say whose token sent it. So as notes are consumed, all shares fall in proportion to the part of the mailbox that is past half.

**Rejected.** To cap a share by its part of all that was ever sent. After a long history, a new heavy sender could then fill the mailbox.

**Test.** `TestAShareFallsAsTheMailboxIsConsumed` in internal/protocol/mailbox.

**Cost.** None.
