# An heir that had lost its placement file spoiled its shard

**Found by** the simulator, in seed 26452. Power was cut just after a move's source had frozen, and the heir's placement file was lost. Another of the four operators had been wiped, so the shard never voted again.

**Cause.** With no table and no gossip, the heir asked its siblings whether any had the shard. A frozen source counts as having it if some node has a ticket, but the heir counted only its siblings' tickets.
So it claimed, which voided its own, and left both copies bad.

**Fix.** It counts its own ticket too, and so waits to hear of the source.

**Test.** `TestAnHeirWithNoTableDoesNotClaimOverItsFrozenSource`.

**Cost.** None found.
