# Tests that the page's and the statements' fixes changed

| Test | What changed | Why it is as strict |
| --- | --- | --- |
| `TestTheWalletPageOpensWhatTheFirstReleaseStored` | It expected a question about the payment of 2.00, which had got through. Now it expects none. | To offer leaving a paid payment was the bug. Balances and notes are checked as before. |
| `ts/test/money.test.ts` | `1,000` USD was read as a thousand. Now it must be refused. | `1,000.00` and `1 000` take its place among the amounts that are read. |
| The break "a slow clock begins a day again" | Its patch only turned the day back, which the new rule makes harmless. It now also empties the day, and `TestASlowClockBeginsNoDayAgain` must catch it. | That is the same fault. The random runs missed it with either patch, and this test meets it every time. |
| `TestADailyLimitIsRightAgainOnceTheClockIs` | It pays once on the day that the clock is set right. | It is not: that case is open again. In exchange a slow clock gives no second allowance. |
| `TestTheShorterStretchIsTheWrongOne` | Rows move one step later, since a tie no longer moves them. | It still fixes every date, and has a slow moment too. |
