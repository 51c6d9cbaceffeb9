# The tests of recovery.md and returns.md, checked

All are now as strict as those that they replace. Where a rule is named below, it was taken out, and the test failed.

| Test | Verdict |
| --- | --- |
| The two tests of late rows, for `TestATellerThatLacksADesksRowsWarnsOfItsTrades` | Stricter about money, but they had dropped two checks: that the flag is set before `--give-up`, and clear with the rows. A flag that was always set passed. Their helpers check both again. |
| `holder.TestOnlyATellerIsToldOfHeldOffers…` | As strict. Only the words differ. |
| `money.TestALonePayerKnowsARepeatBeforeItHasReconciled` | Stricter. It fails with no rule for repeats, with the chain's mark alone, and if parts of one moment are a repeat. |
| `e2e.TestTradesByTheCommands` | Stricter, by reading. It asks for more fates, and from an empty folder too. |
| `TestABusyNodeRestsBetweenPagesThatNoClientWaitsFor` | As strict. It fails with no rest, and if a laggard that is needed waits. |
| `TestABusyNodeLevelsOneLaggardFirstAndKeepsTheOtherWaiting` | As strict, though only the first laggard returns credit. With no giving way it serves 51 and 50 pages, and with no least share 101 and 0. Both fail. |

Five breaks of given-up copies now name a fork as their symptom. Their edits and their scenarios are the same.
The break "a replica that was down is suspect" used a field that is gone. It now suspects and judges by the node's own mark, and the same scenario catches it with the same symptom.
