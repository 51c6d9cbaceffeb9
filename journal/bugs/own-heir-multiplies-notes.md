# A desk that was its own heir had its payments written 280 times

**Found by** a model that tested the limits. A desk paid itself 1 MiB, named itself as its heir, and left. Every node's disk grew by 280 MiB.

**Cause.** A bounce was passed from heir to heir 64 times, with no check for a circle. Each copy stays in its closed mailbox, and no token pays for it.

**Fix.** A bounce is not passed to the chain that holds it, nor back to its payer: both are closed. A replica sees only one chain's heir, so it cannot recognize other circles, or a long line of closed desks.
So a node also passes bounces beyond a first heir at only 256 KiB a second, and the closed mailboxes take turns.

**Not done.** A line of closed heirs still makes a copy at each, in time. To skip them needs proof from each one's shard that it has not consumed the note.

**Tests.** `TestABounceDoesNotGoRoundACircleOfHeirs` and `TestALineOfClosedHeirsMultipliesNotesOnlySlowly` in internal/sim/traps.

**Cost.** A node passes about 500 ordinary bounces a second to a second heir.
