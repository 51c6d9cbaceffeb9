# A desk dropped the return of an earlier release's payment to a key that never joined

**Found by.** A model that read the money rules. Another showed it on real processes.

**How it showed.** A treasury listed a key, which did not join. Release `04f6aac` paid it 300, and the key turned that down as a wallet. The upgraded desk consumed the return as "already spent", and nobody held the money.

**Cause.** That release recorded no debt to any key in the roster. [A later fix](wallet-named-as-a-desk-cannot-spend.md) held such a key's returns to the debt.

**Fix.** For a return from such a key, whose tag matches a transition of an earlier release, the desk reads that transition. If it did not touch the debt to that key, the return
is credited once, and no debt is lowered. An heir has no tags, so it [needs records of its own](old-return-cancels-the-heirs-debt.md). (`client/newcomers.go`)

**Test.** `TestAnEarlierReleasesPaymentToAKeyThatNeverJoinedComesBackOnce` and `TestItsReturnWaitsUntilAnHeirListsTheKeyThatNeverJoined`.

**Rejected.** To believe the tag alone. Release `f7033b7` did record that debt, so the key could spend the money and return it too.

**What is left.** If such a key credited the payment, no desk owes it that money, so only keys that list it take it (`knownbugs/cases/money/listed-wallet-cannot-spend-old-money.sh`).
A trial let `desk tally` count those payments, and `desk carry-over` record the debt. On real processes the key could then spend its 100. But two other runs ended with 200 from a deposit of 100:

| Before the carry-over | Could that be mended? |
| --- | --- |
| The key's return was on its way. The desk then credited it, and owed the money too. | Yes, with one more record. |
| The key had paid the money to another treasury's desk that lists it. It then spent it again. | No. That is how such money has been spent so far, and only the key's own chain and the payee's show it. This treasury's desks have the same records as if the key had kept it. |

So the debt can rest only on the key's word, and the trial was dropped. A desk that takes that word can list the key, receive the money, stop crediting the key, and pay it again. That was run too, and the total stayed 100.

**Cost.** One read of the chain for each such return.
