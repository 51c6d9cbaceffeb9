# With many shards and distant operators, the guards never said yes

**Found by** a model that tested the operator's tools. In a healthy network of 16,384 shards, `may-restart` always said no with operators 150 ms apart, and at 300 ms `node ready` failed for its whole minute.
It came with the [comparison after each question](cut-off-operator-counts-as-whole.md), and was never released.

**Cause.** That comparison takes a round trip for each 128 shards, and each command begins it anew. `may-restart` and `seat sign` gave it 15 s, and `node ready --timeout 0` gave it 3 s.
A node also dropped each shard's result after 30 s, so the first had expired before the last came.

**Fix.** A node says whether a comparison that the question needs has begun or passed in the last 6 s. While one has, the commands use up no patience, and `node ready` outlasts its timeout if nothing else is lacking.
Nodes no longer expire results. The command asks anew once no node has got on for 30 s. A replica still counts only if it was compared after the question.

A model testing that saw `may-restart` give no answer while two operators kept restarting, since each restart began a comparison. So progress counts only in a command's first 5 minutes (`TestComparisonsThatKeepBeginningAgainEndTheWait`).

**Rejected.** An expiry that each node counts from its own last progress: a quick node would begin again before a slow one ended.
A falling count of shards as the sign of progress: a request that is delayed more than the first has a finished shard compared once more, so the count can stand still for a whole pass.
Any passed comparison as that sign: other askers could keep a stalled command waiting for ever. A wider window would change how nodes catch up.

**Tests.** `TestGuardsWaitForAComparisonThatIsGettingOn`, `TestASlowComparisonKeepsWhatItHasCompared`, `TestAStalledComparisonSaysSoThoughOthersGoOnAsking` and `TestAQuestionIsAskedAnewOnlyAfterItsComparisonHasRested`.

**Cost.** The comparison is no faster: at 150 ms, with five nodes on three cores, each command took 28 to 33 s. A no can take as long. A stalled comparison is given up to 6 s more than before.
