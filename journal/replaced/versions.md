# Tests replaced with the rules for versions, repeats and low disks

| Was | What guards its promise now |
| --- | --- |
| `TestAnOldClientSendsAndReadsButWritesNoChain` | `TestAClientOfAnotherVersionIsToldWhichSideToUpgrade`: an old client can do nothing. |
| The eight scenes with older operators in `TestWhatIsRefusedNowAndWithoutOperatorZero`, `TestOnlyAClientThatAsksIsToldAStance`, `TestASeedOfAnEarlierReleaseCallsForAnUpgradeAndNoOtherNode`, `TestAPingTellsALoneNodeThatItHasASibling` | `TestANodeOfAnotherVersionIsToldSo`: there are no older peers. The two scenes with hung disks stay, without the older operator. |
| `wiped-node-waits-for-an-older-sibling.sh`, `node-added-beside-old-siblings-serves-nobody.sh` | The same. An operator's nodes restart together. |
| `clean-stop-hangs-an-old-upgrade.sh`, which wanted writes with three operators upgraded | `promisecheck/upgrade`, which stops all five cleanly and allows 30 s. With three, writes [still wait](../one-version.md#the-order-of-an-upgrade). |
| In `promisecheck/upgrade`, 10 s without a saved note of an old sender | Old senders are refused. The limit is the manual's 30 s, from the old sender's last note to a new sender's first. An old statement's `uncredited` may now read `passed_on`. |
| `index-reused-by-an-older-release-hides-a-note.sh` | `TestANodeThatRetiredUnderAnEarlierReleaseDoesNotStart` |
| `TestARepeatInAnOutageGetsTheFoldersAnswerBeforeCloseReturns`, `outage-calls-a-lost-payment-saved.sh` | `TestARepeatInAnOutageIsInDoubtBeforeCloseReturns` |
| `fate-calls-a-lost-note-waiting.sh` | `TestALostDirectNoteIsUnknownUntilItsRepeatSendsItAgain`, `TestOnlyTheOperatorsSayThatADirectNoteIsSaved`, `TestTheBrowserClientSendsALostDirectNoteAgain` |
| `old-standby-calls-a-lost-payment-saved.sh` | `TestAStandbyThatReadOnAfterALossDoesNotCallTheLostPaymentSaved`, `TestAFolderThatWroteOnAfterALossDoesNotCallTheLostPaymentSaved` |
| `low-disks-hide-a-desk.sh`, `standby-lacks-what-receive-consumed.sh` | `TestADeskRecordsWhereItRunsOnLowDisks`, `TestADeskThatStartsOnLowDisksHasEveryFolderKeepNotes` |
