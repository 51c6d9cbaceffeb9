# Outside cases that pin a replaced rule

These scripts were written against earlier releases, and drive the real programs. To speak version 3, their own clients needed a new number in the hello,
one more byte in a `Submit`, and a recovery key where a desk joins. No limit, timing or verdict changed. Two of them pin a rule that is gone:

| Case | The rule that went | What guards its promise now |
| --- | --- | --- |
| `cash-out-stays-owed-to-the-bank.sh` | A bank is whoever one desk lists. The [roster names it](../banks.md) now. The script names none, so it still fails, and passes once it does. | `e2e.TestACashOutThroughTwoDesksLeavesTheTreasuryForGood`: the same amounts through two desks, a total of 300, and a shop that gets nothing when the bank spends again. |
| `old-wallet-destroys-a-payment.sh` | A program of the first release may read its mailbox. It is [refused at the hello](../one-version.md), so the script gives no verdict. | `node.TestAClientOfAnotherVersionIsToldWhichSideToUpgrade`: it can consume nothing. |

The first also showed a fault of the new release. It reads the last column of `verify --total`, and that had become the money on its way, so it read 0.
That column now appears only while a payment is on its way.

## Checks that had been lost

A comparison of all tests with those of `871c664` found these, and they are back:

- `TestCellsStayText` and `TestOnlyLongWorkShowsProgress` had been overwritten by a new file of the same name.
- [Nine tests of old money](upgrade.md) had successors that left out their heirs.
- The advice to add another seed, and a payment to a desk whose removal was superseded.

`TestEveryShippedWorkloadIsUnderstood` now allows the keys of tellers to be unsupported, in the two new workloads that have them and in no other.
