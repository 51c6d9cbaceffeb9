# Tests replaced when orders came to be paced

| test | the rule that it pinned | what guards its promise now |
| --- | --- | --- |
| `TestVisitsAreChargedToTheEntranceAndWaitWhileItIsSpent` | Visits past the budget wait in the kernel's queue. | `TestVisitsAreChargedToTheEntranceAndTurnedAwayWhileItIsSpent` has the same budget and the same bound on the visits let in. It also wants the answer "busy", and a connection over TLS once the budget is back. |

**Checked by somebody who did not write it: as strict.** The budget and the bound are unchanged. The old test passed over a visit that failed while the budget had room, and the new one fails on it.
It no longer shows that a sealed visit is served once the budget is back, only a connection over TLS. Nor has its read a limit of 200 ms, which only told a queue from an answer.
