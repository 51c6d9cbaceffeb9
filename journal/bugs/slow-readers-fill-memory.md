# Clients that did not read took a node past its memory

**Found by** a model that tested the limits. Hundreds of connections each asked for a page of 4 MiB, and did not read it. The node passed 3 GiB, and closed none.

**Cause.** The limit was checked only before a write, and only for a connection that was behind already. So each connection's first reply was kept whole.
Past the limit, the same rule closed clients that did read. A buffer also stayed as large as it had ever been, until its last byte had gone.

**Fix.** After each write and each pass, a station checks the total (`shed`). Past the limit it drops the connections of the tokens that have more than an equal part, the heaviest first.
Unsent bytes are kept in pieces, which are freed as they go.

**What failed.** A first version gave each station an equal part. On a small machine that part is less than one page, so a client that read could be dropped for another station's.

**Tests.** `TestClientsThatDoNotReadAreDroppedAndOthersAreNot` in internal/node, and `TestABacklogKeepsItsOrderAndFreesWhatHasGone` in internal/transport.

**Cost.** A socket that is behind takes a system call for each piece, of 64 to 256 KiB.
