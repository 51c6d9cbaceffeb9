# Three small faults of recovery words and cancels

**Found by** two models that tested wallets, as leads.

| What showed | Fix | Test |
| --- | --- | --- |
| `wallet protect` with other words, in doubt, put those first in the key's file. A later treasury would have recorded them, and not the saved ones. | A file's words give way only to words that are saved, and it has one such line. | `TestWordsThatAreInDoubtReplaceNoOthersInTheKeysFile` |
| Restoring an old key's file on the page replaced the recovered key, since both have one address. | The page keeps each key's generation, and turns an earlier one down. A key that a treasury has refused outranks none. | `TestAnOldKeysFileDoesNotReplaceThePagesRecoveredKey` |
| After a mistyped cancel, `receive` printed "Did not offer 0". | It says that the cancel has used up its id. | `TestACancelThatCameFirstIsNotCalledAnOfferOfNothing` |
