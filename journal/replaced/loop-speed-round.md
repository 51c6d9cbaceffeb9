# Tests replaced with the work on a node's loops

| was | now |
| --- | --- |
| `TestTheRestingRecordsFitTheNodesOwnMemory`, which counted the entries of a cache that is gone | `TestTheRestingBriefsFitTheNodesOwnMemory` measures the heap. `TestAShelfHasAChainsLatestOrNothing` checks the contents. |
| The default memory of six loops was 6 GiB | It is 12 GiB, in the same test. |
