# The second of two left-out disks brought given-up notes back

**Found by** a tester, in 2 of about 35 random rounds with two operators left out.

**To repeat it.** Freeze the three restored operators, and start the two. Freeze one of those, and thaw the three, so that the other is erased. Then let the frozen one hear that one first. All 8 given-up notes came back.

**Cause.** The two had met before either knew of the mark. So the second thought that it had been there for it, took the resumption's date from the first, and was never left out.

**Fix.** [A node passes on which mark it has missed](../eras.md#who-was-away).

**Test.** `TestALeftOutDiskDoesNotPassForAWitnessOnAnothersWord`.
