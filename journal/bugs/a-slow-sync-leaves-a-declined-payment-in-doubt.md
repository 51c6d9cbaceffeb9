# A writer's slow sync left a declined payment in doubt

**Found by** the independent check, on a crowded machine: 54 new writes in an outage ended in doubt, where **outages refuse** wants a refusal.
With two nodes each, the only outage is in "spoil three". It lasts 4.5 s more than its restarts, and a write is judged only if it lasts over 7 s. So on a quick machine that run judges none, which hid this.

**Cause,** traced with a build that printed each attempt. Nothing expires while a writer stores, and a stored transition gets its try first.
After a slow sync it could leave a second past its payments' deadline. The second in which the writer hears attempts out counted from that deadline, and an operator takes 0.7 s to decline.
In four runs that shared four cores, 22 of the 24 times that a writer gave up on a transition that was not yet in doubt came within 1.1 s of its first try, and three at once. The rule is older than tellers.

**Fix.** The writer also listens for 0.9 s after its last attempt. It makes no new ones meanwhile, so the wait stays bounded, and it is no longer unless the writer itself was late.

**Not chosen.** To drop a transition that is stored too late would refuse sooner, but a desk with a slow disk and steady deadlines would then save nothing.

**A wrong guess** was that a node forwards a write to a sibling that has not started yet. With half a second between starts, no run showed that.

**Left.** Four networks on four cores still break the check: 3 to 212 writes a run, against 110 to 210 before. A writer now gave up only after 0.9 s or more,
but starved nodes took up to 2.6 s to decline. That is [the limit that hung disks show](hung-disks-leave-a-new-write-in-doubt.md). Which of the two failed the first run is not known.

**Test.** `TestAWriterWithASlowDiskStillRefusesInAnOutage`, with a deliberate break.
