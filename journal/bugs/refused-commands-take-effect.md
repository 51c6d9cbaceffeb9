# Commands exited with 3, and took effect

**Found by** a model that tested the core's agreement.

**How it showed.** The line died in the middle of `desk recover`, `account hand-over` or `receive`. The write was committed, and the command said that nothing had happened.

**Cause.** Every outage became status 3, as for a read, unless the command itself knew better.

**Fix.** The client notes when it signs a transition or begins to replace a key. After that, an outage ends any command with 4.
A file in the state folder does the same for its repeats, which a model that tested this fix found to exit with 3.
`outbox retry` exits with 3 only if all its notes were refused.

**Test.** `TestARecoveryThatExitsAsRefusedHasStoppedNoKey`.

**Cost.** Such a command is in doubt even if every operator declined its transition, since its folder sends that again.
