# A standby lacked an order that `receive` had consumed

**Found by.** A model that tested the clients on real processes.

**How it showed.** A desk ran, committed nothing, and stopped. `receive`, with no `--handled`, consumed an order. A standby later had its amount, and no event for it, though it was past the bookmark.

**Cause.** `receive` has notes kept only if an earlier writer did. The chain and the folder both recorded that only with a transition.

**Fix.** The folder records it when a writer that keeps notes claims the chain. (`client/keep.go`)

**Built, and not kept.** Such a writer commits an empty transition if the chain keeps nothing yet, which tells every folder. That moves a new desk's numbers by one, on which
`TestBadRequestsPayNothing` relies. The desk's 18 other tests and its guide passed. It was not shown to be wrong, but it changes every desk's first start, and was not tested further.

**Rejected.** To have `receive` always keep a desk's notes. Every later writer inherits that, so one `receive` would in time stop a Go desk that never moves a bookmark.

**What is left.** Until `desk run` has committed a transition, `receive` has nothing kept from a folder in which no desk has run: `money/standby-lacks-what-receive-consumed.sh` in knownbugs.

**Test.** `TestADeskThatWroteNothingHasItsFolderKeepNotes` in client.

**Cost.** One sync of the folder, at a desk's first claim there.
