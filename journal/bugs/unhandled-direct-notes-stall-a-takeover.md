# A takeover made a round trip for each transition with an unhandled direct note

**Found by** a model that checked a record of requests. With 800 deposits past the bookmark, a standby 25 ms from the operators took 20 s to serve. `f7033b7` took 1.3 s.

**Cause.** An earlier fix had a wallet with no policy read the one that it stated before its first note, whenever it opened a stranger's note. A takeover opens the kept notes by the same code,
before it knows its account or its policy. So it took itself for such a wallet, and asked again for each transition.

**Fix.** (`client/recover.go`) A takeover reads no policy. The transition's change has the verdicts, which replace the reader's own.

**Test.** `TestATakeoverReadsNoPolicyForNotesThatWereJudged`. Its first form passed without the fix, since the tests' usual writer has an `Accept`. The script that showed the bug now takes 1.2 s.

**Cost.** None.
