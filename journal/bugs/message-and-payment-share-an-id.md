# A desk's message and its payment shared an id

**Found by** a model that tested the desks.

**How it showed.** After `send --amount 0 --id trade-1`, `pay --id trade-1` through the running desk paid, and `fate` told of the message.

**Cause.** Only the path with no desk looked in the outbox, and a desk's writer reads no record of single ids.

**Fix.** With a desk's key, `pay` takes the id's record on every path, as `send` does, and `fate` prefers a payment. That left the API.
So a desk's first message under an id of the user's has its writers record each id, as a wallet's do, and every such message looks in the chain for
a payment from before that. A writer learns of the change at its start, so that first message is rejected while the desk is announced as running.

**Tests.** `TestADesksMessageAndItsPaymentShareNoID` and `TestADesksWriterAndItsMessagesShareNoID`.

**Rejected.** A running desk could poll for the change, but only a timer would then keep the two apart. Forbidding such messages is simpler, and breaks more programs.

**Cost.** One more write for a desk's `pay --id`, and one more read for a wallet's. A desk that has sent such a message takes one more write for each payment, for good.
Each message reads as much of the chain as a takeover.

**What is left.** See [desk-still-pays-a-messages-id](desk-still-pays-a-messages-id.md).
