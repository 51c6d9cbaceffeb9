# A desk that replaces its key before the carry-over cannot tally (open)

**Found by** a model that tested the money fixes. It showed in 3 of 3 runs, and at `f7033b7` too.

**How it showed.** A desk of the first release was upgraded, and ran `desk recover`. `desk tally` then exited with 2, saying that no folder has the notes of that transition. The carry-over needs every desk's tally.

**Cause,** by reading. A recovery stores its transition as rebuilt, and `TallyOf` takes a rebuilt one only if it is the join.

**No fix has been tried.** A transition whose header shows that it consumed and paid nothing could count like the join.

**Test.** `knownbugs/cases/money/recovered-desk-cannot-tally.sh` is expected to fail.
