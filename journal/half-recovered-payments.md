# A recovery that keeps half of a payment

**Problem.** After three operators lose disks, `node recover` merges each shard by itself. With several nodes to an operator, one half of a payment can survive.
A model testing the operator's tools showed each of these on real processes.

| Kept | Lost | What happens | State |
| --- | --- | --- | --- |
| The debit | The note | A repeat said `saved`. | [Fixed](bugs/repeat-calls-a-lost-note-saved.md), but for a wallet's order |
| The root | A transition | `audit` passed. | [Fixed](bugs/audit-misses-a-lost-transition.md) |
| The note | The debit | The repeat pays again. | Open |
| An order's payment | Its id's record | The repeat drew a new order, and paid again. | [Fixed](bugs/lost-record-pays-an-order-twice.md), unless the wallet has several sources, and its advice is lost too |
| Advices | The teller's transitions | The teller used their numbers again, and the wallet ignored its new advices. | [Fixed](bugs/wallet-shows-a-lost-balance.md) for the balance. The history keeps the lost rows, beside the new ones. |

**The rule.** Only the chain that holds the money answers for it. What lies in another shard, an id's record or an advice, is a copy that may be lost or left over.

## An id

| Option | Why not |
| --- | --- |
| A `Ref` has the time and a tag of the id, and a wallet looks for the tag in its history | The wallet's shard can be lost together with the record's. With two nodes to an operator that is every second case. |
| The teller keeps a second record under the tag, and reads it only after a recovery | The payment then has two `Ref`s, and `fate` and `recall` know the wrong one. |
| Each account has a filter of its ids, to spare the search | A host of the last release would not update it, and a plain repeat would pay twice. |
| **The whole `Ref` follows from the id** | Chosen. Tellers of the last release honour it too. It costs a search, which ids from `NewID` are spared. |

The `Ref`'s time also kept two slow tellers from shortening the period for claiming. The payer's home now sees to that.

## A view

The first guess was to have a wallet notice advices whose times and numbers disagree. But a wallet that gets no new advice sees nothing amiss, and a fast clock looks the same.
Comparing with the teller's head works only until that has passed the lost number. So the nodes tell when they last recovered. They do not after a plain power cut, which three restored disks can pass for.

## What is left

**A desk's note without its debit.** The payer cannot tell. Its chain and its folder are the same whether the note survived or not, and it may not open the payee's mailbox. So a repeat must pay in both cases, or in neither.
Operators cannot tell either: if the note is consumed, only the payee's key can take the credit back. So only the payee could turn the repeat down, by its `Ref`.

| Option | Why it was not built |
| --- | --- |
| Payees refuse a `Ref` that they have had | No chain records the `Ref`s of credits, so it mends nothing that exists. Every desk and teller would keep a lasting record of each payment, and search its archive for each new one. |
| A recovery drops each waiting output whose transition is lost | A running desk or teller consumes within milliseconds, so it helps only absent payees. It is a new protocol across shards that deletes notes. |
| An operator that has lost one disk gives up all | It throws away saved writes, and the other two operators' shards lag unevenly too. |

**A wallet's debit without its note.** The repeat says `saved`, since the teller has the verdict. A note can be searched for only by its id, and that depends on a random salt which no chain keeps.
Calling every order from before a recovery in doubt would be true, but the runbook's repeats could then settle none. A fix needs the transfer's id in each verdict, which is written before that note is sealed.

The runbook has payers compare with their payees before they repeat. That is no fix.
