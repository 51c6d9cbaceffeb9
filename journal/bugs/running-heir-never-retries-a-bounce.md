# A running heir never tried a bounce again

**Found by.** A model that read the project's own records, which admitted it. Another showed it on real processes.

**How it showed.** A bounce that had to wait stayed in the heir's mailbox until the heir restarted.

**Cause.** The intake lets each note through once, and forgot those that it left waiting. A bounce waited for a wallet's room, for an answer from the operators, or
for the key that opens it.

**Fix.** Room is no reason to wait, since [a refund is held in the register](heir-drops-a-return-for-a-full-wallet.md). For the other two, the writer reads its mailbox again after
10 s, and at each `Receive`.

**Test.** `TestARunningHeirTriesABounceAgain`, in which the key is in the same page as the bounce.

**Cost.** A desk that was abandoned after it named an heir, and before it sent its key, leaves bounces that never open. Its heir then reads its mailbox from the front every 10 s.
