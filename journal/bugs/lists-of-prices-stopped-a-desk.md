# Lists of prices stopped a desk, and hung its `receive`

**Found by** the testers of connectors and leads. After about 18,400 lists, its own or a stranger's, a desk whose software was `receive --handled` consumed nothing more. And `receive` never returned beside a desk that asked for prices.

**Cause.** Events leave silent notes out. But operators kept them as unhandled, and `receive` waited for an event with each.

**Fix.** A transition always names its silent notes as junk, so none is kept, and `receive` waits for none. It also moves the bookmark at the head that it began with, which frees what release 0.7 had kept.
They stay in the writer's own events, since those name every note that a transition consumed.

**Tests.** `TestListsOfPricesAreNeverKept` and `TestReceiveWaitsOnlyForNotesThatTheDeskIsSureToConsume`.
