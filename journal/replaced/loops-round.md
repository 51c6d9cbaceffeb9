# Tests changed with the fixes to a node's loops

- `TestALinkInUseGetsHeartbeats` expected an empty frame. It now expects the one byte that counts the node's loops, and `awaitEnd` passes over such a frame.
- `TestTheRestingRecordsFitTheNodesOwnMemory` also tries a loop's least share.
- The pods of `packaging/trial` fill in a variable from `limits.memory`, as a kubelet does.
