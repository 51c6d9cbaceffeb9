# Tests that changed with the rules for laggards

Hot history is now skipped only by a voter that the majority needs, in the simulator as in real nodes. See [skipping.md](../skipping.md).

| test | change |
| --- | --- |
| Five scenarios in `traps/skip_test.go` | They had a wiped or healed replica skip hot history. The majority now needs it instead. `TestASkipEndsWhatEarlierSearchesFound` skips dropped history. |
| `TestABaseHoldsTheIDsThatAreDatedInTheFuture` | Its last step looks a new note up, where it fetched it. Unlike a wiped replica, the laggard still holds the consumed notes, and cannot serve that mailbox. |
| `TestATailThatIsTheLastCopyIsNotSkipped` | It is `TestATailThatIsTheLastCopyOutlastsASkip`. The same break, of a skip that drops the tail, still fails it. |
| `swarm/known_test.go` | It pins each miss to the nanosecond, so any change of the mail changes it. No limit changed. |
