# Readers disagreed about a desk's deal

**Found by** the testers of trading, connectors and leads, and in the list of what the project admits (K19, K20).

| how it showed | cause | fix |
| --- | --- | --- |
| `GET /v1/payments?id=` and `Find` called a refused take saved | To the chain a take is saved once it is sent | Both give `tracing.VerdictOnTake`, as `Take` does |
| A leaving desk's take, and a recovered desk's cancel, stayed in doubt | The answer had to be consumed, and they may not | `Draft.Foresee` books the waiting returns in a draft that is never committed |
| A stopped desk listed an offer that had ended | It went by its records alone | The same |
| A desk that had left could settle a payment, but no deal | Only `Pay` reached `SettleAfterLeaving` | Deals do too |
| The repeat of an expired offer had an expiry in the future | Nothing kept the first | The ending does |
| `take` and `cancel` sent back the deposits of a sender in the key file | Their writer did not read it | It does |
| `hand-over` said that all had gone | Words | It names the money in offers |

**One cure was changed.** The plan was that no call consumes notes to learn its answer. But the manual says that a stopped desk's `take` and `cancel` do, and programs spend the proceeds next.
With a large backlog, reading alone would also never end, where each try now shortens it. So a desk still receives if it may, and reads otherwise.

**What was left,** and [is fixed](a-leavers-deals-never-settle.md). If a take's answer comes after its desk's hand-over, it goes to the heir. Once the desk has left, its repeat is in doubt, and says to look in the heir's statement.
To have the hand-over wait would take a record of each open take, and one silent teller would then keep a desk from leaving.

**Tests.** Those of `client/trades_endings_test.go`, and `TestATakeCreditsWhomTheKeyFileNames`.
