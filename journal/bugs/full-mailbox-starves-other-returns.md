# One payer's full mailbox held up all other returns

**Found by** a model that tested the TypeScript client.

**How it showed.** After eight collections a payer with room still lacked its money. The commands did the same on a machine with more cores.

**Cause.** Returns have a share of the token's rate. Both clients spent it on a transition that was then refused for the full mailbox, and ended.
The next run had forgotten that. Go also sent all of one payer's returns before the next payer's, and each run began with the same one.

**Fix.** In TypeScript only a commit spends the share, and held returns go before new ones. Go sends one return for each payer in turn,
and `Receive` stays up to 2 s for held returns once it has met a full mailbox.

**Tests.** `TestOnePayersReturnsHoldUpNoOthersInShortRuns` failed with room. Its other form is a race without the fix. `TestTheBrowserClientsReturnsGetPastAFullMailbox` covers TypeScript.

**Cost.** A `receive` that meets a full mailbox may take 2 s longer.
