# Tests that the page's and the statements' fixes changed

| Test | What changed | Why it is as strict |
| --- | --- | --- |
| `TestTheWalletPageOpensWhatTheFirstReleaseStored` | It expected a question about the payment of 2.00, which had got through. Now it expects none. | To offer leaving a paid payment was the bug. Balances and notes are checked as before. |
| `ts/test/money.test.ts` | `1,000` USD was read as a thousand. Now it must be refused. | `1,000.00` and `1 000` take its place among the amounts that are read. |
| The break "a slow clock begins a day again" | Its patch only turned the day back, which is now harmless, since the sums go along. It now turns the day back and empties it. | That is the same fault, and the same test must catch it. |
| The economy's oracle for controls | It expected the rival of a thaw to freeze the wallet again. Now it expects no change. | That was the bug. A new freeze must still stand beside its rival, and the break for that is still caught. |
