# A desk's message and its payment shared an id

**Found by** a model that tested the desks.

**How it showed.** After `send --amount 0 --id trade-1`, `pay --id trade-1` through the running desk paid, and `fate` told of the message.

**Cause.** Only the path with no desk looked in the outbox, and a desk's writer reads no record of single ids.

**Fix.** With a desk's key, `pay` takes the id's record on every path, as `send` does, so exactly one of them gets it. `fate` prefers a payment.

**Test.** `TestADesksMessageAndItsPaymentShareNoID`.

**Cost.** One more write for a desk's `pay --id`, and one more read for a wallet's.

**Left.** The desk's API still takes no record, which would double its writes. It can pay under the id of a message, which carries no money.
