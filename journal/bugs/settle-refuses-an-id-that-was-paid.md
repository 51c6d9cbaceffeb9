# `settle()` called a paid id refused

**Found by** a model that tested the TypeScript client.

**How it showed.** The commands paid under a drawn id. TypeScript repeated it with `seen` in an outage, and `settle()` said that it was interrupted before it was sent.

**Cause.** Any drawn id with `seen` and no stored transition counted as one that had never left, wherever it was drawn.

**Fix.** Only a payment whose own call drew the id, and has shown it to nobody, is dropped as interrupted. `sent()` hides such an id until a transition is stored.

**Tests.** In `ts/test/outcomes.test.ts`, "an id that the caller gives is stored, and in doubt while no operator lets the wallet in".

**Cost.** None.
