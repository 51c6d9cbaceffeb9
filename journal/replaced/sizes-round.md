# Tests changed with the sizing of transitions

None was replaced or deleted, and no limit was changed.

| test | what changed |
| --- | --- |
| The test in `client/movements_size_test.go` | Its draft is given unbounded room, so that the formats' limits still bind. |
| `TestALargeNoteOnASlowLineOutlastsTheNodesPatience` | It also demands that the node tells of the upload. |
