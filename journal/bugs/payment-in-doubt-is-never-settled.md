# A payment in doubt was not stored, so nothing settled it

**Found by** a model that tested the TypeScript client.

**How it showed.** A payment under a drawn id was in doubt after an outage, and `sent()` was empty.

**Cause.** Three places stored a letter, and none of them took this path.

**Fix.** `Outbox.post` stores it, before anything is asked.

**Tests.** In `ts/test/outcomes.test.ts`, "an id that the caller gives is stored, and in doubt while no operator lets the wallet in".

**Cost.** One more write to the store for a payment under a drawn id.
