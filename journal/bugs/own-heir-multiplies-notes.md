# A desk that was its own heir had its payments written 280 times

**Found by** a model that tested the limits. A desk paid itself 1 MiB, named itself as its heir, and left. Every node's disk grew by 280 MiB.

**Cause.** A bounce was passed from heir to heir 64 times, with no check for a circle. Each copy stays in its closed mailbox, and no token pays for it.

**Fix.** A bounce is not passed to the chain that holds it, nor back to its payer: both are closed. A replica sees only one chain's heir, so it cannot recognize other circles, or a long line of closed desks.
So a node also passes bounces beyond a first heir at only 256 KiB a second, in equal shares for its closed mailboxes.
At first they took turns, a page each, and eight of a stranger's lines held another treasury's small bounces up for seconds.

**Not done.** A line of closed heirs still makes a copy at each, in time. To skip them needs proof from each one's shard that it has not consumed the note,
and never will. A mistake there would pay twice, and the copies cost a node at most a sixteenth of what one default token may write.

**Tests.** `TestABounceDoesNotGoRoundACircleOfHeirs`, `TestALineOfClosedHeirsMultipliesNotesOnlySlowly` and `TestAStrangersLinesOfHeirsHardlyDelayAnothersSecondHeir` in internal/sim/traps.

**Cost.** A node passes about 500 ordinary bounces a second to a second heir.
