# A node that the majority needed never got over a small gap

**Found by** `real-day-short` on separate machines, at 40,000 payments a second. A survivor stalled just before another operator was killed. It then lacked about 2,850 entries for 86 s, until the load fell.
Both its nodes declined 3,000 calls a second as not ready meanwhile, so two operators took all the clients.

**Cause.** A needed peer got a page only while it owed under an eighth of its credit, or under 12 KiB if it lagged. In an overload writes keep it at all of its credit, so it got none, and its questions for feeds were dropped.
That rule was made for a slow disk with a debt of minutes. It also kept a single lost entry from a level peer, until that one lagged too.
A spare node had a like trap. 1,024 entries are a fifth of a second at a peak, and it stayed apart from there on. Busy peers have no time for such a node's pages, and were busier for its clients.

**Fix.**

- A needed peer's pages have a quarter of its credit to themselves. That is less 48 KiB, or 96 with a large debt, which leaves a slow disk's writes nearly all. With the whole quarter, the scene `ailing-majority` missed its goal on one seed of 32.
- A laggard counts as needed if a write's shard needs it, though a level sibling of it sets the pace.
- A read that is late asks no node that stays apart, and asks no further node before twice the majority's round trip.
- A node stays apart only if its debt is also some seconds of the traffic, and only then do its pages rest.

Three nodes of one core were overloaded by a thin load of 14,000 a second, and one was frozen for 1.3 s. Before, it lacked 11,300 entries for the remaining 22 s. Now it was level after 2.7 s. Each is one run.

**Tests.** `TestPagesKeepTheirShareWhileWritesUseUpTheCredit` and `TestALaggardIsNeededThoughItsSiblingIsLevel` in package host, and `TestAShortStallAtAPeakIsNoReasonToStayApart` in the traps.
