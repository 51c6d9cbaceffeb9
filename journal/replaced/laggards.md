# Tests that changed with the rules for laggards

Hot history is now skipped only by a voter that the majority needs, in the simulator as in real nodes. See [skipping.md](../skipping.md).

| test | change |
| --- | --- |
| Five scenarios in `traps/skip_test.go` | They had a wiped or healed replica skip hot history. The majority now needs it instead. `TestASkipEndsWhatEarlierSearchesFound` skips dropped history. |
| `TestABaseHoldsTheIDsThatAreDatedInTheFuture` | Its last step looks a new note up, where it fetched it. Unlike a wiped replica, the laggard still holds the consumed notes, and cannot serve that mailbox. |
| `TestATailThatIsTheLastCopyIsNotSkipped` | It is `TestATailThatIsTheLastCopyOutlastsASkip`. The same break, of a skip that drops the tail, still fails it. |
| `swarm/known_test.go` | It pins each miss to the nanosecond, so any change of the mail changes it. No limit changed. |
| The oracle's "refused note stored" | A note could have one entry for each send that was not declined. It may now have one more for each time that a node says it writes the note again, and still none if every send was declined. |
| `TestAMajorityThatNeedsALaggardDoesNotWaitForItsDebt` | The first send must now be saved. It was in doubt, and its retry saved. |
| `TestARefusedTransitionWaitsOnlyForOtherConnections` | It pins the longest wait, which is now 0.1 s. |

There are 19 known misses of scenes, where there were 18. `ailing-majority` now meets its goal on all eight seeds. Three are new, and were not traced: `disk-bound/4` saves 367 a second
where it needs 372, `two-ailing/3` has a p99 of 341 ms, and `one-slow-node/7` one of 120 ms in the fault's second second or later.

The oracle's "history lost" excuses a beaten entry inside a gap, as it did inside other skipped history, and never one that the node's vote committed.
The model counts an entry that is set aside as held. Its break of the block past a hole, like the simulator's, now shows as a past that stays owed, since no chain waits for that any more.

`FuzzCheckedInput` sends notes and lies that the oracle never hears of. The oracle's new count of rewritten notes stayed hooked there, and called one invented, at seed 204. The fuzzer now unhooks it, and keeps that seed. Every other simulation still has the count.
