# An id whose record was lost paid again from another source

**Found by** a model that read the project's own records (`lost-id-pays-again-from-another-source`). A recovery lost the records of a wallet's ids, and kept its teller's chain. Repeats with `--from own` took 12 USD for 8.

**Cause.** Only the record named an id's source, and an id with none was taken for new.

**Fix.** On a recovered network, Go and TypeScript put such an id to each other listed teller first. An order with the deadline 1 fetches an earlier verdict, and otherwise decides nothing.

| other ways | why not |
| --- | --- |
| An expired order, which needs no new rule | It records a refusal, so each payment from the own balance would show as refused in the statement too. |
| Search the wallet's own advices | The same recovery can lose those, and the search grows with the history. |

**Test.** `TestAnIDThatHasLostItsRecordPaysNoMoreFromTheOwnBalance`, for both clients.

**Cost.** Nothing for a drawn id, a desk, or the only treasury's account. Any other payment reads the mark once more, unless its writer holds a claim.
After a recovery, and for good, it also reads its record and waits for each other listed teller, so a silent one leaves it in doubt. Offers and takes do not ask, since an offer names its treasury.
