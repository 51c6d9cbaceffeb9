# Empty WebSocket frames stopped all writes, and pings filled the memory

**Found by** a model testing limits and access. One wallet's token sent empty pongs to three web ports, and no other note was saved. With pings that it never read, a node grew to 1.5 GiB.

**Cause.** A token was charged when a whole frame reached its handler. Control frames and empty parts never did. Their pongs were queued outside the tally of unread replies.

**Fix.** The socket itself counts a cost: each byte, and 256 more for each WebSocket frame and TLS record. A visit is bounded by that cost, the token is charged all of it, and a token in debt is not read. The unread bytes are tallied after each visit, whoever wrote them.
Before a token or a bound token's key is shown, a connection may cost about 64 KiB in all.

**Rejected.** Charging only WebSocket frames leaves the same hole one layer down, in TLS key updates and padded records. Charging the time that a visit takes would bill honest clients whenever the worker loses its core.
Weighting the bytes that carry no content bills them for what TLS has read ahead.

**Tests.** `TestEmptyFramesAreReadOnlyAsFarAsTheyArePaidFor`, `TestAServerReadsOnlySoMuchForAStrangersFrame`, `TestUnreadPongsCountAsUnreadReplies`.

**Cost.** A small frame counts about 290 bytes more of an allowance of at least 8 MiB a second.
