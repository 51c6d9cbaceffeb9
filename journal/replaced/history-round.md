# Tests that the fixes for lost history replaced

| Test | Why it was wrong | In its place |
| --- | --- | --- |
| `TestARestartDoesNotCountOnOperatorsThatOweHistory` | It gave the command a made-up view, and the node now does the counting. | `TestNoToolCountsAFailingArchiveAsACopy` has one and then two such operators on real nodes. `TestOnlyAnOperatorThatKnowsItHasAllCountsAsACopy` has each reason. A model that checked this found no real debt in those, so `TestAStoreTiersItselfIntoAFolder` now ends with voters that owe. |
| `TestKnownAForgottenSiblingCountsAsALostDisk` | It ran seed 90350, which any change of timing draws anew. | `TestANodeClaimsNoShardOfASiblingThatOnlyItsPeersRemember`, a fixed scene. |
| `TestACrampedNodeSharesTiersAndMendsItsArchive` | It demanded that a voter fetch history into its disk's reserve. | `TestACrampedNodeSharesAndTiersButFetchesOnlyWhatFits` demands that it waits and says so, and then gets all back once there is room. |
| The helper `wipeAndSkip` of the simulator's traps | It left the archive, from which a wiped node now pays its debt with no peer. | It empties the archive too, so its tests still meet a node that owes. |
| The script `seat-sign-gives-up-a-third-disk.sh` | Likewise, its two wiped operators no longer owe for long. | `seat-sign-gives-up-a-third-archive.sh` gives them empty buckets, and is otherwise the same. |
| `TestANodeWithNoRoomForHistoryStillFreesTheNotesThatThatConsumed` | Its node had no room for packs, but a roomy disk. Such a node now fetches what it missed. | Its disk is full too, as in the case that it stands for. It asserts the same. |
| promisecheck's handovers | They signed as soon as all voted. `seat sign` rightly refuses while two operators owe history, which happened once on crowded cores. | They first wait for `node ready`, as the manual says, which must pass within the usual minute. |
