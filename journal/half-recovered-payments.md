# A recovery that keeps half of a payment

**Problem.** After three operators lose disks, `node recover` merges each shard by itself. With several nodes to an operator, one half of a payment can survive.
A model testing the operator's tools showed each of these on real processes.

| Kept | Lost | What happens | State |
| --- | --- | --- | --- |
| The debit | The note | A repeat said `saved`. | [Fixed](bugs/repeat-calls-a-lost-note-saved.md), but for a wallet's order |
| The root | A transition | `audit` passed. | [Fixed](bugs/audit-misses-a-lost-transition.md) |
| The note | The debit | The repeat pays again. | Open |
| An order's payment | Its id's record | The repeat draws a new order, and pays again. | Open |
| Advices | The teller's transitions | The teller uses their numbers again, and the wallet ignores its new advices. | Open |

None of these cures was built:

| Option | Why not |
| --- | --- |
| A recovery drops each waiting output whose transition is lost | It would mend most of the third and the fifth. But it is a new protocol across shards that deletes notes, and it cannot undo one that was consumed. |
| The repeat finds the surviving note | Its id was only in the lost transition, and only the payee can open its mailbox. |
| Payees refuse a `ref` that they have had | A desk's repeat has the same one. But each payee would keep a lasting record of every payment, and search it for every new one. |
| An order's `ref` follows from its id | It begins with a time, which spares the teller a search of its archive for each order. |
| A wallet looks for the id in its own history | Advices do not have the id. Each new id would also read the chain. |

The runbook has payers compare with their payees before they repeat. That is no fix.
