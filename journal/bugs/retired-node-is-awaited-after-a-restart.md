# A retired node was waited for if its sibling restarted soon after

**Found by** a model that tested the operators' tools. A node retired and was switched off, and its sibling restarted within 10 s. Much later, a cold start with a lost disk, or `node recover`, waited for the retired node.

**Cause.** Only a node's gossip says that it has retired, and its siblings struck it from their `siblings` file when gossip called it dead. One that restarted first recalled it as a silent node, and put it back on
[the peers' lists](retired-node-blocks-a-cold-start.md).

**Fix.** (`node/cluster/seeds.go`) The file leaves a node out from the moment at which it says that it has handed over its last shard.
The first form did not wait for that word, and [lost notes](recovery-passes-a-retiring-node.md).

**Test.** `TestARetiredNodeIsForgottenBeforeItStops`. With the script that showed the bug, writes resume 21 s after the cold start, and 62 s into the recovery, as in its controls.

**What is left.** A sibling that is down for all of the retirement, until the retired node is off, still recalls it. That a live sibling does not know the node proves nothing, since that one may have lost its disk. The runbook gives the way out.

**Cost.** None.
