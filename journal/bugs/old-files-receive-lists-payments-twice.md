# After a `receive` with an old network file, a statement listed payments twice

**Found by** a model that tested the clients.

**How it showed.** With the new file, a payment in the second treasury had two rows: `uncredited` and `received`.

**Cause.** The folder's event has the advice as its consumer judged it, and the chain has it for each reader to judge. `merged` took them for two notes.

**Fix.** The chain's row takes the place of an unbelieved one with the same ref, time, asset and amount.

**Test.** `TestAdvicesConsumedWithAnOldNetworkFileAreListedOnce`.

**Cost.** That row has no note id, as with others from the chain.

**Still open.** By the code, a repeat of such an advice keeps its `uncredited` row, since a posting leaves repeats out. No sum counts it.
