# A second reading of the tests in clocks.md, old-money.md, ci.md and sources-and-limits.md

One replacement was weaker. The others are as strict, and ease no limit, timing or seed. So are the three that [commands-checked.md](commands-checked.md) lists.

| Test | Finding |
| --- | --- |
| `TestADailyLimitGoesByTheNetworksDays` | It had kept the desk's limit and dropped the wallet's, which the teller judges. It has both again. |
| `TestKnownTypeScriptsHistoryLacksWhatWasSweptToAnUnopenedAccount` | It read `history`, which lists only transitions, so it passed whatever `statement` said. `TestTypeScriptsStatementKeepsSweptMoneyOnceItsOldPaymentIsCollected` has the same story, and wants the row. |
| `TestSweptMoneyCountsBeforeThePaymentThatSpendsIt` | It wanted the mark `undated` only on a row that a period had moved. Every such row has it now, which `TestMoneyThatNoAdviceToldOfIsUndatedAndHasTheNetworksTime` checks in CSV. |
| CI's packages that run only under the race detector | One file is built only without it, internal/node/heap/malloc_test.go. The step `go test -short ./...` still runs that. |
