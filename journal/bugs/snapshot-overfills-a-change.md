# A TypeScript wallet with very many assets could write nothing once a snapshot was due

**Found by** a model that read the TypeScript client.

**How it showed.** Only in a test: with 16,384 long assets and a large register, the change passed 1 MiB, and every write failed alike.

**Cause.** Each transition states all the balances, and the snapshot's limit did not count them.

**Fix.** A wallet with over 12,000 assets puts its snapshot off.

**Test.** In `ts/test/draft.test.ts`, "a wallet with the most assets still writes when a large snapshot is due".

**Cost.** A new device of such a wallet reads more of its chain.
