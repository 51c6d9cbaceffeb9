# Tests that the fixes for lost history replaced

| Test | Why it was wrong | In its place |
| --- | --- | --- |
| `TestARestartDoesNotCountOnOperatorsThatOweHistory` | It gave the command a made-up view, and the node now does the counting. | `TestNoToolCountsAFailingArchiveAsACopy` has one and then two such operators on real nodes. `TestOnlyAnOperatorThatKnowsItHasAllCountsAsACopy` has each reason. |
| `TestKnownAForgottenSiblingCountsAsALostDisk` | It ran seed 90350, which any change of timing draws anew. | `TestANodeClaimsNoShardOfASiblingThatOnlyItsPeersRemember`, a fixed scene. |
