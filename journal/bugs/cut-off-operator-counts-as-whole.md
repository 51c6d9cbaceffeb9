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

## Cuts that nobody notices

That left a cut that ends before gossip notes it, and one from the writer alone. Both showed on real nodes: `node ready` passed after a cut of 0.4 s with 112 of 434 kB fetched, and during a cut from the writer with 1,260 of 1,860.

**Fix.** A guard no longer relies on a node's noticing anything. Its requests give the age of its question, and a replica counts only once it holds all that a majority has listed since then.
A nonce in `AskFeed` tells those pages from older ones. The first last page of each peer is the goal, so steady writes do not move it.
A retirement needs no such rule, since the heir takes all that its source had. Only the `copy` that it prints is compared.

**Rejected.** Reusing the comparison above would fail `/readyz` whenever anyone asked. One request cannot wait for a comparison, since a sibling has 300 ms to report. A shorter alarm for cuts would miss the cut from the writer.

**Tests.** `TestANodeThatNoticedNoCutCountsOnlyWithWhatItMissed`, `TestAPageFromBeforeTheQuestionVouchesForNothing`, `TestAGuardHearsYesUnderLoadWithTwoOperatorsDown` and `TestEachQuestionOfAGuardHasEveryOperatorCompareAgain`.

**Cost.** Two pages for each replica and question, and a byte in each page. With 1,024 shards and five nodes on three cores, `node ready` took 0.3 s and `may-restart` 0.3 to 0.9 s. With more load than those cores could take, they said yes within 1.2 and 2.7 s.

**Left.** `status`, `checkup`, `node recover` and the metrics go by each node's own word, and have nothing compared.
