# A small note kept its whole frame in memory

**Found by** a model that tested the limits. One connection sent frames of 8 MiB, each with a small note and a batch that was declined. The node passed 3 GiB within 20 s.

**Cause.** Decoded bytes pointed into their frame. A note stays in memory for up to 10 s, and was counted by its own size.

**Fix.** A client's frame is decoded with `DecodeCopy`, which gives each byte string its own memory. That covers changes and outputs too, and whatever else the node comes to keep.

Declined bytes have [an allowance of their own](declined-bytes-cost-nothing.md).
Peers' frames are not copied, since tokens have paid for what is in them.

**Test.** `TestASavedNoteDoesNotKeepTheRestOfItsFrame` in internal/node.

**Cost.** One allocation and one copy for each note, in the worker of the node that the client calls.
