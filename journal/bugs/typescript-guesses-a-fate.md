# TypeScript's `fate` guessed

**Found by** a model that tested the TypeScript client.

**How it showed.** For a payment from another store it said `consumed` while a part waited, and `returned` when half was kept. It said `returned` of a payment in doubt, which `settle()` then paid.

**Cause.** It made up one leg from the first part's note and the final payee. It also looked up a return by the number of a transition that had never committed.

**Fix.** With no parts, only a return of the whole amount counts, and otherwise the fate is `unknown`. A number is used only once its payment is known to have committed.
Reading the parts from the chain was rejected: the chain has only their tags, and old chains would still lack them.

**Tests.** `TestTheBrowserClientGuessesNoFate`.

**Cost.** A payment from another store has no fate to tell.
