# An operator that was back from a cut counted as a whole copy with nothing fetched

**Found by** a model that tested the operator's tools. One operator was cut off while 6,000 notes were saved, and came back on a link of 10 Mbit/s.
`node ready` passed while it lacked them, and `may-restart` at another operator counted it.

**Cause.** A node compared its replicas with a majority only after a start, a freeze or a full disk, or when it fetched over 2,000 entries a second.
So the slower it fetched after a cut, the surer it was to pass for level.

**Fix.** Gossip notes each replica that has had no mail both ways with a majority for a second. The node compares once it has again, and until then it is not ready and reports its shards as shaky.
A cut or a freeze during a comparison has it repeated, since what the peers had listed is out of date.
These comparisons change no vote and turn no client away. Otherwise every outage would last longer, at the very nodes that had stayed up.

**Tests.** `TestANodeThatWasCutOffCountsOnlyWithWhatItMissed` and `TestAComparisonIsRepeatedIfTheNodeWasAwayDuringIt`.

**Cost.** After any loss of its majority, a node is ready one comparison later, even if it missed nothing.

**Left.** A cut of a few seconds can end before gossip notes it. A node that keeps a majority, and is cut only from the operator that writes, does not compare either.
