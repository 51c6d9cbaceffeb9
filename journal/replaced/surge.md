# Tests replaced when orders came to be paced

| test | the rule that it pinned | what guards its promise now |
| --- | --- | --- |
| `TestVisitsAreChargedToTheEntranceAndWaitWhileItIsSpent` | Visits past the budget wait in the kernel's queue. | `TestVisitsAreChargedToTheEntranceAndTurnedAwayWhileItIsSpent` has the same budget and the same bound on the visits let in. It also wants the answer "busy", and a connection over TLS once the budget is back. |
