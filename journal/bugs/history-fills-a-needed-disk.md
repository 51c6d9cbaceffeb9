# One desk's history filled a full disk that the majority needed

**Found by** a model that read the fixes for full disks, and shown on real processes. One operator was under its floor while a desk made 128,000 payments. Two others then stopped,
and the desk consumed a note. The full node fetched that chain down to its last mebibyte, and a wallet could then consume nothing.

**Cause.** A needed disk stopped fetching notes at an eighth of its reserve, but had no such limit for history.

**Fix.** At that level it fetches no chain that is more than 64 transitions ahead, unless the chain has 4 MiB of notes on this disk, which its history may free. (`chain/room.go`)

**Test.** `TestAnExhaustedDiskFetchesNoLongHistoryThatFreesLittle` in internal/sim/traps.

**Rejected.** To fetch no long history at all. A node that notes had filled, and that was down while they were consumed, would never get its room back.

**Wrong guess.** Large memos did not show it, since a chain keeps no delivered note.

**Cost.** That desk waits for room, or for another operator, even if the rest of its history would just have fitted.
