# After `node recover`, a TypeScript wallet lost new money and paid an id twice

**Found by.** A model that tested the fixes for recoveries on real processes.

**How it showed.** Operators lost a wallet's last transitions. The return of a payment that it made afterwards was discarded as "a payment that this key did not make".
An id that another device paid afterwards was paid again. A snapshot could have written the same mistakes into the chain.

**Cause.** The register, in memory and in the store, was known by its number alone. It kept the lost transitions' records, and never read those that took their numbers.

**Fix.** The register has the hash of its last transition, and takes in only one that names that hash. `registerAt` returns it only if it ends at the head's hash,
and otherwise reads it again from the last snapshot. A register that an earlier release stored has no hash, so it is read again too.

**What is left.** A wallet that stays open takes a chain that is shorter than it has seen for an operator's lag, and answers nothing until it is opened again.
`received()` still lists a lost collection. An open wallet's `inbox()` remembers notes by a number. Neither decides a write.

**Test.** `TestTheBrowserClientForgetsTheRegisterOfLostTransitions` in e2e.

**Cost.** The chain is read from its last snapshot at each opening until the register is next stored, and when a reader's head is older than the register. The stored register grows by 32 bytes.
