# A check of the tests that reconciling replaced

This checks [that list](reconciling.md). No limit, timing, workload or seed was eased. The independent check's writers gained `ReconcileAlone`, and its faults are as they were.

Two replacements were less strict, and are mended:

| Was | What its replacement lacked | Now |
| --- | --- | --- |
| `TestFateBesideARunningDeskTellsWhatARecoveryLost` | It never ran `fate`. | `TestRunningDesksWaitAfterARecoveryAndGoOnOnceReconciled` wants both lost ids in doubt. |
| `TestTheFolderThatPaidAFileNamesARowThatItsPayeeHas` | Its advice to keep each row had become a rule that nothing held: a row with another amount was called paid. | `TestACrashedDesksFolderIsEnoughToReconcile` wants that row turned down. |
