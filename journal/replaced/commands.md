# Tests replaced with the rules for flags, payout files and kept notes

| Test | Why | What guards its promise now |
| --- | --- | --- |
| `TestSoftwareThatNeverSaysHandledKeepsWorking` | It wanted a desk with `NoBookmark` to let go of unhandled notes. That option is gone. | `TestNotesWaitInTheMailboxWhileUnhandledOnesFillTheRoom`: nothing is let go, and the desk still pays. |
| Half of `TestSoftwareThatNeverSetsTheBookmarkIsWarned`, and the test of the alert `NoterelayDeskUnkeptNotes` | They wanted a warning, a count and an alert for those lost notes. | The other half wants the early warning, and `TestADeskSaysThatItAwaitsTheBookmark` the metric of a full room. |
| `TestReceiveLeavesATellerAlone` | It covered one command, and only a teller that the network file lists. | `TestNoCommandThatTradesFencesATeller` |
| The further columns in the files of `readings_test.go`, and in one of `payfile_test.go` | They wanted a column of an unknown name passed over in silence. | The same cases, with a `#` before each such name. `TestAnErrorNamesItsCause` wants the error. |
| A step of `TestACashOutOfTwoDesksWagesLeavesTheTreasuryForGood` | It wanted a bank's `pay` to be saved. | It wants that turned down. It then makes the payment with a network file that lists no tellers, and still wants nothing credited. |
