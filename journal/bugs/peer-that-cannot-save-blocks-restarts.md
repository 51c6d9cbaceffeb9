# A peer that cannot save its revocations keeps restarted nodes from serving

**Found by** a model that tested the operator's tools. One node could write its store, but no new file in its data folder. With another operator down, each healthy node that restarted refused all clients.

**Cause.** A node that starts [waits for its peers' lists](revoked-token-works-after-a-lost-disk.md). A peer with an unsaved entry gave no answer at all, so that nobody would count that entry as saved.

**Fix.** It answers with the lists as they are on its disk.

**Test.** `TestAPeerThatCannotSaveRevocationsHoldsUpNoRestart`. Its first form passed without the fix, since the node was sure before it had met that peer.

**Cost.** While a node cannot save, it copies its lists for each answer.
