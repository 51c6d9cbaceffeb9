# A stranger's denied requests stopped a wallet from paying

**Found by** a model that tested the limits. A stranger listed a wallet in an account of its own, had it leave, and sent `Close` for it 500 times a second. All were denied, and none of the wallet's payments was saved.

**Cause.** Each `Close` took a place in the chain's queue, and there held up all other calls for a round trip, to learn of a recovery key. Only then was it denied.
A repeated amendment did the same to an account's amendments, if it came with a key that was from a recovery.

**Fix.** A `Close` enters the queue only once the chain is known to be bound to its account. If this replica does not know that, the call asks a majority while it is outside the queue.
Any other call that its key may not make is denied before it is queued. An amendment waits for no recovery key, since it depends on none.

**Tests.** `TestAStrangersClosingsTakeNoPlaceInAChainsQueue` and `TestRepeatsOfAnAmendmentDoNotHoldUpTheNext` in internal/sim/traps. `TestAReplicaThatMissedAChainsBindingStillClosesIt` guards the other side.

**Cost.** None.
