# A killed `collect()` never returned its payments

**Found by** a model testing the clients.

**How it showed.** A TypeScript program was killed 8 s into a `collect()` in an outage. No later call returned the 16 payments that it had cleared.

**Cause.** `collect` deleted them from the store, and then waited for the network, to leave its sign of use and to ask the tellers.

**Fix.** Taking them from the store is the last thing that it does.

**Test.** "a collection that is cut short while it waits leaves its notes to the next" in ts/test/collector.test.ts.
