# A folder that `2215f96` had compared kept the debts of lost transitions

**Found by.** The model that made [the first fix](old-standby-keeps-a-lost-debt.md), by reading. Another model then showed it on real processes.

**How it showed.** A standby of `04f6aac` read a transition that the operators then lost. `2215f96` prepared that standby again, and the new program took over with it. A treasury of 1,000 came to a total of 1,070.

**Cause.** `2215f96` marked the folder as compared with the chain, though it left the records that the chain lacks. The first fix trusted that mark.

**Fix.** The mark has a new value, and a folder with the old one is compared again. `2215f96` accepts the new value. (`client/recheck.go`)

**Left.** If an earlier release took over with such a folder and wrote the false debt into the chain, no comparison finds it.

**Test.** `TestAFolderThatAnEarlierReleaseComparedKeepsNoLostDebt`.

**Cost.** Each folder of `2215f96` reads its whole chain once more, at its first use.
