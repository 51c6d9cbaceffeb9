# Tests replaced with the last losses after a recovery

| Test | It pinned | What guards its promise now |
| --- | --- | --- |
| `client.TestATellerThatLacksADesksRowsWarnsOfItsTrades` | A warning that a trade may keep one leg | `TestAMakersLateRowsGiveALostTradeItsOtherLeg` and `TestATakersLateRowsGiveALostTradeItsOtherLeg` demand both legs, and the flag that replaced the warning. |
| `holder.TestOnlyATellerIsWarnedOfOneLeg…` | That warning's words | The same test, of the new words |
| `money.TestALonePayerKnowsARepeatBeforeItHasReconciled` | A repeat with the very time of the first return, which no recovery can make | The same test with a millisecond between them, and with two parts of one moment |
| `e2e.TestTradesByTheCommands` | `fate` says `consumed` of a take | The same test demands `traded`, `returned`, `offered` and `ended`. |
