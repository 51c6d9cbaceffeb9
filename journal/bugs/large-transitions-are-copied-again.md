# Large transitions timed out, and were copied again

**Found by** a model that tested the limits.

**How it showed.** Tellers that returned to a payroll made 60% of a stranger's notes fail, on links of 100 Mbit/s. A desk whose line narrowed committed nothing, and tellers on a slow uplink passed on a quarter of what it carries.

**Cause.** Only payments were sized by the writer's window. And a ping waited behind the upload, so the writer left its operator, and copies shared the line.

**Fix.** The window bounds all of a draft, and a node says that a long frame is coming in. See [sizes](../sizes.md).

**Tests.** `internal/sim/traps/sizes_test.go`, with its breaks; `client/sizes_test.go`; `TestDutiesAndNotesShareADraftsRoom`; `TestATrickleLosesTheRoomForItsFrame`.
