# A standby lacked an order that `receive` had consumed

**Found by.** A model that tested the clients on real processes.

**How it showed.** A desk ran, committed nothing, and stopped. `receive`, with no `--handled`, consumed an order. A standby later had its amount, and no event for it, though it was past the bookmark.

**Cause.** `receive` has notes kept only if an earlier writer did. The chain and the folder both recorded that only with a transition.

**Fix.** A writer that keeps notes commits an empty transition when it claims a chain that is not known to keep any, which tells every folder.
`Claim` waits for it, as for a policy, so the desk serves only afterwards. (`client/keep.go`, `client/duties.go`)

**What failed.** At first only the folder recorded the claim, which told no other folder. The first form of the empty transition took that record for proof
that the chain had asked, so a crash between the two would have left it unsaid. The folder now records the commit apart.

**Rejected.** To have `receive` always keep a desk's notes. Every later writer inherits that, so one `receive` would in time stop a Go desk that never moves a bookmark.

**What is left.** Low disks may refuse the transition, and a desk that is leaving makes none. The desk starts all the same, since on low disks it must consume.
Until its next transition, only its own folder then has notes kept. `knownbugs/cases/disks/standby-lacks-what-receive-consumed.sh` shows that for low disks, and is expected to fail.
The leaving desk is known only from reading.

**Tests.** `TestADeskThatOnlyStartedHasEveryFolderKeepNotes` and `TestADeskThatWroteNothingHasItsFolderKeepNotes` in client.
`TestBadRequestsPayNothing` took 3 for the first number past the head, and now asks the operators for the head. `TestTheDeskServiceGuide` expects its balance at transition 5, and not 4.

**Cost.** At most one empty transition and two more syncs of the folder at a desk's first start, which moves its numbers by one. A folder of an earlier release makes one too, once.
