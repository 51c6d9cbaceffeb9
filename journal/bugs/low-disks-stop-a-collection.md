# On low disks a TypeScript wallet could consume nothing

**Found by** a model that tested the TypeScript client.

**How it showed.** Wages waited behind 300 of a stranger's direct notes, and every `collect` was refused.

**Cause.** The client did not know the reason `DiskFull`, and its returns took the transition past 64 KiB.

**Fix.** After that answer a collection makes small transitions. It holds its returns, puts off a snapshot, and states only the balances that changed.

**Tests.** In `ts/test/draft.test.ts`, "on low disks a transition stays small, whatever the wallet holds and owes".

**Cost.** Returns wait for a collection after the disks have room.
