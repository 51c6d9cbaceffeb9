# A node with no shards

`TestANodeWithNoShardsIsNotReadyWithoutTheLists` failed once on a crowded machine. It stopped two operators "so that no shard can move", but a planned move needs no other operator.
Shards came after 2 s, so the test passed only by looking within the 1.3 s before that.

The new node's disk now has only its reserve free. No shard can come, the test waits until the log says so, and the state that it checks lasts. Its assertions are the same. Nobody else has checked this change.
