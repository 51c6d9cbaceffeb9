# Tests replaced with the rules for revocations and stolen keys

| Was | What guards its promise now |
| --- | --- |
| `TestLostRevocationsVouchForNothing`, for a damaged, missing or old file | The file is read once, at an upgrade: `TestTheFilesOfAnEarlierReleaseVoteOnlyIfTheyAreProvedWhole`. Its case of an empty disk is `TestAnEmptyDiskVouchesForNoRevocations`, which also refuses `seat sign` an answer. |
| `TestLostHandoversVouchForNothing` | `TestLosingTheFileOfHandoversRevivesNoToken`, which also needs the three operators to serve, and `TestAHandoverOutlivesItsFile` |
| `TestNodesInDoubtServeOnceTheyHaveHeardAll`, `TestStatusTellsOfListsInDoubt` | Lists have no doubt of their own. Such a disk is unproven, which the tests of power cuts cover. |
| `TestAPeerThatCannotSaveRevocationsHoldsUpNoRestart` | There is no file to fail. `TestANodeThatMissedARevocationLearnsItFromAnyMajority` needs any three voters to be enough. |
| `TestAHungDiskHoldsUpNoRevocation` | `TestAHungDiskHoldsUpNoRevocationAndConfirmsNone` |
| `TestCopiesConvergeThroughOffers`, `TestAFullListFitsANoticeAndSparesTheOthers` | `TestLongListsSpreadThroughNeighboursAndThenRest`, since lists travel in pages, and `TestAFullListSparesTheOtherOperators` |
| `TestDamagedHandoversAreDoubtedOnlyOnce` | The same test, named `TestADamagedFileOfHandoversIsWrittenAgain` |
| `TestTheFileIsKeptOrRefusedWhole`, `list-lost-before-an-upgrade-revives-a-token.sh` | `TestTheFilesOfAnEarlierReleaseVoteOnlyIfTheyAreProvedWhole` |
| `spare-that-was-down-revives-a-token.sh` | `TestANodeThatHoldsNoShardSpeaksForNobody` |
| `stolen-key-sends-messages.sh` | `TestOnlyADesksPresentKeySendsInItsName`, and "a message has no sender unless the desk's present key has signed it" in TypeScript |
| `stolen-founders-key-signs-a-directory.sh` | `TestAReplacedKeySignsNoDirectory` |
| `thief-names-the-recovery-key.sh` | `TestARecoveryKeyIsNamedOnce` and `TestJoiningNeedsARecoveryKey` |
| In TypeScript, that a message needs no answer about its sender's key | It now waits for one, as a deposit does. |
| In `TestTheDeskServiceGuide`, that the standby is at transition 5 | It is at 4, since the desk named its recovery key when it joined. |
| In `TestFoundingSetsAThresholdAndJoiningMakesARecoveryKey`, a thief who used the key's own folder | The thief has a copy of the key. In that folder `desk protect` now moves the recovery key. |
