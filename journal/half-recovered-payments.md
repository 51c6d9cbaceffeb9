# A recovery that keeps half of a payment

**Problem.** After three operators lose disks, `node recover` merges each shard by itself. With several nodes to an operator, one half of a payment can survive.
A model testing the operator's tools showed each of these on real processes.

| Kept | Lost | What happens | State |
| --- | --- | --- | --- |
| The debit | The note | A repeat said `saved`. | [Fixed](bugs/repeat-calls-a-lost-note-saved.md), but for a wallet's order |
| The root | A transition | `audit` passed. | [Fixed](bugs/audit-misses-a-lost-transition.md) |
| The note | The debit | The repeat pays again. | Open in a new folder, and at a teller. [The folder that paid it now tells](bugs/old-folder-advises-paying-twice.md). |
| An order's payment | Its id's record | The repeat drew a new order, and paid again. | [Fixed](bugs/lost-record-pays-an-order-twice.md), also [if its advice is lost too](bugs/lost-advice-pays-from-another-source.md) |
| Advices | The teller's transitions | The teller used their numbers again, and the wallet ignored its new advices. | [Fixed](bugs/wallet-shows-a-lost-balance.md) for the balance. The history keeps the lost rows, beside the new ones. |

**The rule.** Only the chain that holds the money answers for it. What lies in another shard, an id's record or an advice, is a copy that may be lost or left over.

## An id

| Option | Why not |
| --- | --- |
| A `Ref` has the time and a tag of the id, and a wallet looks for the tag in its history | The wallet's shard can be lost together with the record's. With two nodes to an operator that is every second case. |
| The teller keeps a second record under the tag, and reads it only after a recovery | The payment then has two `Ref`s, and `fate` and `recall` know the wrong one. |
| Each account has a filter of its ids, to spare the search | A host of the last release would not update it, and a plain repeat would pay twice. |
| **The whole `Ref` follows from the id** | Chosen. Tellers of the last release honour it too. It costs a search, which ids from `NewID` are spared. |

If the advice is lost too, only a teller knows the id, and no slip asks for a verdict without making one.

| Option | Why not |
| --- | --- |
| Try each other account with an expired order | It leaves a refusal in the history under an id that is then paid, which a later search would believe. |
| The id is in doubt while an account's history has a gap | Only the repeat closes that gap, so it would never settle. |
| **The id goes to the account with the gap** | Chosen. That teller may refuse a new id which another source covers. |

The `Ref`'s time also kept two slow tellers from shortening the period for claiming. The payer's home now sees to that.

## A view

The first guess was to have a wallet notice advices whose times and numbers disagree. But a wallet that gets no new advice sees nothing amiss, and a fast clock looks the same.
Comparing with the teller's head works only until that has passed the lost number. So the nodes tell when they last recovered. Only those of a merged shard are sure to know, so a wallet asks about each shard that it depends on. They do not after a plain power cut, which three restored disks can pass for.

## What is left

**A desk's note without its debit.** A new folder cannot tell. The chain is the same whether the note survived or not, and a payer may not open the payee's mailbox. So a repeat there must pay in both cases, or in neither.
(We first thought that the old folder could not tell either. But it has the note's id, and can search for that.)
Operators cannot tell either: if the note is consumed, only the payee's key can take the credit back. So only the payee could turn the repeat down, by its `Ref`.

| Option | Why it was not built |
| --- | --- |
| A recovery drops each waiting output whose transition is lost | A running desk or teller consumes within milliseconds, so it helps only absent payees. It is a new protocol across shards that deletes notes. |
| An operator that has lost one disk gives up all | It throws away saved writes, and the other two operators' shards lag unevenly too. |

**Built, and taken out: a payee credits each `Ref` once.** A member wrote a lasting record of each colleague's transfer that it credited, under its payer, payee and `Ref`. A second one went to suspense, since an
id of an earlier release can be paid again with both debits standing. That is 20 lines in `money.Draft.transfer`. The tester's script then passed, with 600 and 400, and so did the tests of `money` and `sim/economy`.

| Variant | A desk's credits a second | Its folder after 60,000 credits and a trim | A new credit at a teller whose archive searches are held |
| --- | --- | --- | --- |
| No record | 61,000 to 117,000 | 1 KB | is made |
| It searches the archive for the record | 49,000 to 52,000 | 1,261 KB | **waits** |
| It looks only in its folder | 39,000 to 49,000 | 1,261 KB | is made |

These are three runs each, with five operators in the same process, on three cores. The script and those tests ran only on the first variant.

- The first variant makes every credit wait for an archive, at any teller that has dropped a generation. A desk's `Ref` has no time, so no horizon can spare that search, as one does for orders.
- By the code, the second forgets a credit two archives later, or at once on a new host, and a repeat can come days later. It would hold at a desk that has filled its gap.
- Both grow a desk's folder by 21 bytes for each credit, for ever, where trimming now leaves nothing.
- Neither covers a payout, or a credit from before the upgrade. And no person could dismiss that entry of suspense, so the surplus would be paid on in the end.

Speed alone would not have stopped it. A next try needs a way to write such an entry off in a close, and records that a desk can forget.

**Built, and not landed: the payee looks only after a recovery** ([the patch](second-credits.patch)). Each transition lists its colleagues' credits under one key, which the next overwrites. So no folder grows, and a chain grows by 16 bytes a credit.
After a recovery a member reads those lists from its chain, and puts a second credit in suspense. The tester's script then gave 600 and 400, and the teller's repeat credited nothing. Its speed was not measured.

- The first version changed nothing in either case. It asked the payee's own node about a recovery, and only the nodes of a merged shard know of one. So it must ask about every colleague, at each claim. That finding led to two other fixes.
- The surplus stays: the test's desk had the 40 in suspense, which nobody can dismiss. To drop the note would mend the total, but would lose money where both debits stand, and a payee cannot tell those cases apart.
- By the code, every colleague's credit then waits for the member's whole chain, at each start and for ever, and so for an archive. That is just when archives may be gone. A shorter read misses a lost debit of any greater age.
- By the code, a writer that runs through the recovery hears of it only at its next look at the roster, and a wallet can repeat sooner.
- It covers no payout, and no credit from before the upgrade. The economy's simulator loses no transitions, so it could not check the rule.

**A wallet's debit without its note.** The repeat says `saved`, since the teller has the verdict. A note can be searched for only by its id, and that depends on a random salt which no chain keeps.
Calling every order from before a recovery in doubt would be true, but the runbook's repeats could then settle none. A fix needs the transfer's id in each verdict, which is written before that note is sealed.

A `Question` to the payee's home would help only between wallets, and its answer is the same for a transfer that is lost, on its way, or sent back. This was not built.

**Built, and not landed: such a repeat is in doubt** if the payee's shard was recovered after its `Ref`'s time. That is three lines in `Writer.order`, and the lost note's repeat was then in doubt.
But so was each repeat of a sound order that was first paid *after* the recovery, since an id of the user's own has an undated `Ref`. Those would never settle.
Only the wallet's history dates such a verdict, and that needs an archive. Sound orders from before the recovery would stay in doubt even then. And a repeat that found the first advice still said `saved`.

**A wallet's `fate` and statement.** They go by advices, which can outlast the teller's transition. Calling every verdict from before a recovery `unknown` was not built either:
the runbook takes that for lost, and the page's user would then pay a sound order anew, under another id.

**The week in which a wallet with several sources needs an archive.** An id whose record survived needs none now, and nor does one whose record's node was spared. But a new id looks just like one whose record is lost, and that record can be of any age. To go on when the history cannot be read would risk paying twice.
An inquiry that names a `Ref` would spare the wallet that read, but the other teller would then need its own archive. This was not built.

The runbook has payers compare with their payees before they repeat. That is no fix.

A lost debit has since been [fixed by another rule](reconciling.md).
