# TypeScript's `settle()` hid notes from `collect()`

**Found by** a model testing the clients.

**How it showed.** A wallet was closed while it cleared 16 advices. After `settle()` no `collect()` returned them.

**Cause.** Each caller kept the consumed notes in a list of its own, and `settle` dropped its list.

**Fix.** Filing a committed batch stores it as untold, whoever files it. Only `collect` takes from there.

**A bug that it caused.** A model testing the fix had a tab of the last release misread those batches. They now have a place of their own, and cleared notes are stored as before.

**Tests.** The first two of `ts/test/collector.test.ts`.

**Cost.** Two more writes to the store for each transition.
