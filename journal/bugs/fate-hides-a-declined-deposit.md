# `fate` said `consumed` of a declined deposit, with no warning

**Found by.** A model that tested the clients on real processes.

**How it showed.** A bank collected the word that its deposit was not credited with a second folder, and then ran `receive` with the first. `fate` there said only `consumed`.

**Cause.** So as not to warn of a desk's joining, transitions of other folders counted only if the key had a balance. A bank never has one.

**Fix.** All of them count, but for a desk's first.

**Test.** `TestFateFindsADeclineThatAnotherFolderCollected` in e2e, since [a later fix](fate-only-warns-of-a-missed-return.md) gives the answer itself.

**Cost.** None.
