# `settle()` paid an id that the commands had refused

**Found by** a model that tested the TypeScript client.

**How it showed.** An outage left a payment in doubt. The commands refused its repeat, its owner paid under a new id, and `settle()` then paid the first too.

**Cause.** A refusal was stored only by the client that gave it.

**Fix.** Both clients keep one rule. An id is refused only if the operators hold its refusal, or if the call drew the id and gives it to nobody.
A payment's refusal is a payout with no note, and a named direct note's is the second record of its id. A refusal that an earlier release
stored is never paid from that store, and its repeat asks the operators. With a desk's key `pay` throws, since the desk may have paid that id.

**Tests.** `TestAnIDThatTheBrowserRefusedIsPaidByNoOtherStore` and `TestBothClientsHonourEachOthersRefusals`.

**Cost.** A refusal takes a write, and the repeat of a named direct note one more. In TypeScript a refusal may begin a key's chain.
