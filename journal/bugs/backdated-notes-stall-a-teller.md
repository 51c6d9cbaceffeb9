# A stranger's backdated notes stalled a teller

**Found by** a model testing the limits. With the archive in a bucket that answers in 30 ms, 220 backdated notes a second made other wallets' payments take over 2.9 s, or end in doubt.

**Cause.** A page waited for the search of its old notes, at the expense of the reader's token. The owner of the chain's term could then search again, and hold up the chain.

**Fix.** See [late notes](../late-notes.md). In the same case, payments take under 0.2 s.

**Tests.** `TestBackdatedNotesDelayNoFreshOne` and the others in backdated_test.go, in internal/sim/traps.

**Cost.** A running desk gets an old note after fresh ones that came later. Old notes wait behind a flood of others.

**A fault of the fix.** It searched for 16 dates at a time, and the client paused after each page. A model found that 20,000 old notes then took over 30 s, and not 2.
The searches now grow while they are quick, and the client does not pause while notes are owed. `TestManyOldNotesTakeFewSearches` shows it.
A sender who follows cheap dates with costly ones can make one search time out, and the reader then turns to another operator.
