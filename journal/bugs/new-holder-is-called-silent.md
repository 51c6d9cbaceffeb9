# After a handover, a node can go on saying that the new holder does not answer

**Found by** a model that tested the fixes to retirement, in random runs on real processes. It showed after 4 of about 17 handovers.

**How it showed.** The old holder had one seed, and no node 0. One other node said "no answer" of the healthy new holder for all the 50 s that it was watched.
With another operator down, its `may-restart` said "NOT safe". Writes went on. A form that lasts 5 to 20 s also showed where the old holder had a node 0, and made `seat sign` refuse.

**Cause.** A handover deleted the old holder's addresses, but not the record of its connections. If one of its nodes had two, the end of the first brought the address back from the second.
A node has two when it has dialled a peer both as node 0 and by its real index. And an operator with one seed was asked only at its last nodes, so nothing corrected that.

**Fix.** A handover forgets the connections too (`node/peer/handovers.go`). A node that gets no answer also asks at the seeds of the seat's present holder, even if there is only one (`node/cluster/directory.go`).

**What failed.** That alone made the short form common. A new holder has no layout for 10 s, so it passed for silent, and its peers turned to its other seeds, which were down.
A node that [answers with a guess](two-wiped-successors-wait-for-each-other.md) now stays the contact, while the others are asked beside it.

**Tests.** `TestAnOldHoldersAddressDoesNotOutlastItsConnections`, `TestANodeWithNoLayoutStaysTheContactWhileItAnswers` and `TestAnOperatorWithOneSeedIsAskedThereToo`. The random run that showed the bug passes.

**Cost.** One more link, while a contact that is not at its operator's only seed is silent.
A node ignored a peer's heartbeats while the newest of its connections was idle, as such a link soon is. Now any connection counts (`TestAnIdleSecondConnectionDoesNotHideAPeer`).
