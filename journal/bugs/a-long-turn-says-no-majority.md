# A node said "no majority" while it was connected to one

**Found by** the simulator, in load seed 83480.

**Cause.** One large transition held a node's loop for 0.6 s. It had queued probes just before, and those leave only when the round closes. So its peers seemed to have left a question
unanswered for 600 ms. A node allows for having been held up, but noticed that only by a late timer, and none was due.

**Fix.** A node also counts as held up if a turn has kept its mail back for 200 ms.

**Test.** `TestAPeerIsNotBlamedForAProbeThatALongTurnKeptBack`. The cause was confirmed by printing what the node knew of each peer in that seed.

**Cost.** After such a turn, a true "no majority" comes up to 0.6 s later.
