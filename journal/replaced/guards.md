# Tests replaced with the rules for whole copies and closes

| Test | It pinned | What guards its promise now |
| --- | --- | --- |
| `TestKnownALaterAuditorFaultsSoundBooksOnceTheHeirIsRecovered` | The bug | `TestALaterAuditorCannotTellOnceTheHeirIsRecovered` |
| Two rows of `TestFalseBooksAreFoundAndTrueOnesAreNot`, and a step of `TestBooksCloseAfterDesksLeaveAndAreRecovered` | An abandoned desk is a fault. | The same cases, which now require a doubt that names the same members, and no report. `TestADoubtKeepsTheBooksOpenAndHidesNoFault`. |
| A step each of `TestEachQuestionOfAGuardHasEveryOperatorCompareAgain` and `TestAGuardLooksAtTheArchivesBeforeItCountsOnThem` | A report that checks nothing says `whole`. | The same steps, with `unchecked`. |
| Two steps of `TestLivePageShowsMembersTheLastClose` | A close with no `--expect` is green, and a key with no notice is told that there has been no close. | The same test with `--expect`, and `TestLivePageShowsWhatACloseLeftUnchecked`. |
| A step of `kubernetes/released-charts-upgrade.sh` | The nodes' chart upgrades in place. | The same script, which takes the step that the chart names, and checks that Kubernetes replaces no node. |
| The last step of `TestADeadTokenIsBlamedAndAGoodOneMendsThePage` | A node's depths are sure from its first view. | The same step, which waits for the mark to go. |
