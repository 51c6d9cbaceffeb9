# A wallet's statement made up money, or listed a payment twice

**Found by** models that tested the clients, the tellers and the upgrade.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With 33 assets it closed at 1,460 of 760. | Each transition's view was compared with its own advices, and a correction for overtaken ones skipped stale views. | Only whole views are compared, with the entries that their numbers cover. That replaced three special cases. |
| `--after` listed a repeat as a payment, with a `raised` row to match. | Repeats were known only within what was read. | An account is always read from its start. |
| Swept money counted twice. | It left the own balance only in the wallet's next transition. | Waiting rows make up the difference from the balance, and the debit takes its sweep's date. |
| A waiting payment was in two exports. | Only JSON marked it. | Every form marks it, and the balances that count it. |

A waiting row cannot have a number that lasts: the next transition may not consume it, and `--after` says nothing of what was waiting at the last export.

**Tests.** `TestStatementsAddUpHoweverAHistoryIsCut`, which takes `-seeds`, and `TestASweepCountsOnceInEveryPeriod`.

**Cost.** A wallet's statement also reads its balance. It, and `Postings`, read a chain with an account once more, from its start.

**Still open.** If an advice was omitted and its order is repeated later, a `lowered` row becomes a `paid` row with a later number. This is from reading.
