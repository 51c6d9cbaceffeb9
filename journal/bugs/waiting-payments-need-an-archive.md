# Waiting payments stopped a chain while an archive was down

**Found by** two models. With over 16 MiB of payments waiting for a full mailbox, two voters that were behind could not vote on that chain, and a wiped node could not vote at all.

**Cause.** One base had to hold all waiting payments. Without one, the past had to come from an archive.

**Fix.** Past the first 4 MiB, the blocks with waiting payments stay in the store as [islands](../islands.md), and a peer skips from one to the next. That page has the cost.

**Test.** `TestPaymentsThatFillManyBasesNeedNoArchive`. Two thirds of the simulator's seeds with archives have small bases.
