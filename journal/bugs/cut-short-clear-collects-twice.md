# A clearing that was cut short gave each payment twice

**Found by** a model testing the latest fixes. A TypeScript wallet was killed while `clear` filed a batch, and its next `collect()` returned 32 notes for 16.

**Cause.** `clear` files notes one by one, and the settling of its batch filed them again as a whole.

**Fix.** A collection returns each note id once.

**Test.** "a note whose clearing was cut short, and filed again, is returned once", in ts/test/collector.test.ts.
