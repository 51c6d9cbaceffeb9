# Two full disks and one crash kept notes from being consumed

**Found by** a model that tested the disks. Three operators saved 200 notes, and one of them crashed. With four up and voting, none of the notes could be read.

**Cause.** A note is served only once it is known to be on a majority, and a disk under its floor fetched nothing. For the same reason, full disks never finished their catch-up after a power cut.

**Fix.** A full disk that a majority needs fetches the lanes of a shard while a reader waits there, and all that a catch-up lacks. It stops at an eighth of the reserve, which is left to the transitions that free room.

**Tests.** In `internal/sim/traps/floor_test.go`: `TestFullDisksThatAreNeededFetchWhatAReaderWaitsFor`, `TestFullDisksResumeAfterAPowerCut` and `TestAnExhaustedDiskFetchesNoNotes`.

**Also.** `inbox` ignored its timeout there. Each operator served the front of the mailbox again, and each such page counted as an answer. It ends once it must start over, and has found nothing new for its timeout
(`TestAnInboxThatOnlyEverStartsAgainEnds` in client, and `ts/test/mailbox.test.ts`).

**Rejected.** To serve a note that is not known to be on a majority. A later read could then lack it.

**Cost.** A lane is fetched from its start. If what the full disks missed of it does not fit, its newest notes wait until the earlier ones are consumed, or the third operator is back.
