# A lone node waited 10 s for a rival that could not exist

**Found by** the simulator, and shown on real processes by a model. An operator's only node had `gossip` set, and came back from a backup after a general power cut. All writes waited 10 s.

**Cause.** With no sibling to ask, it could not tell its own lost life from a rival.

**Fix.** It claims at once if all the peers answer and too few vote, since no rival is then serving. Otherwise it still gives a sibling that its backup does not know 10 s, and writes go on without it.

**Test.** `TestALoneNodeThatThePeersNeedWaitsForNoRival`.

**Cost.** None found.
