# Tests that were replaced with the last losses

| test | why | what guards its promise now |
| --- | --- | --- |
| `TestKnownAGoDeskKeepsNoMemoByDefault` | The bug is fixed. | `TestAGoDeskKeepsItsMemosByDefault` |

A desk's writer on a new folder now gives unhandled notes again. Some tests of `client` took every note that such a writer showed for a new one. Their assertions are unchanged:

- The opening deposits of `foundAs` and `fundedDesk`, and of `deskd`'s `join`, set `KeepNothing`.
- `TestAnEarlierReturnIsJudgedByItsArchivedTag` looks at the last note, and not the first.
- In `TestATallyNeedsEachTransitionThatMayCount` the other folder sets the bookmark. Otherwise the tally's folder has the note, and rightly counts it.

The known bug `restored-durable-counter-loses-a-saved-payment` now writes the old counter over the file, since a restore that makes a new file is noticed. `TestACopyOfADurableCounterVouchesForNothing` guards that.

`TestADeskThatSetsNoBookmarkDrainsItsMailboxOnLowDisks` also passed with its rule taken out, even with 300,000 notes. `TestLowDisksAreAskedToKeepNoNoteThatNobodyAwaits` fails without it.

`second-equal-part-of-a-return-is-dropped` was rerun with three `mark-recovery` calls and each side's rows. It still fails, for [the reasons in the journal](../reconciling.md#a-banks-lost-return).
