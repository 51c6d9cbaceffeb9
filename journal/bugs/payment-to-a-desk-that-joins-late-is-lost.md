# A payment to a desk that joined after the upgrade vanished

**Found by** a model testing upgrades. Under one of the first three releases a desk paid 400 to a listed key, which joined after the upgrade. Nobody had the 400, and the books closed short.

**Cause.** Two rules disagreed on who credits an earlier payment. The payee does so only if it joined under an earlier release. The payer's survey assumed it of every key that had joined by then.
Where the entry was made, its text said to dismiss it once the key had joined.

**Fix.** The survey asks the payee's question, so that money is in suspense as `no_debt` in every order of joining and converting. The advice is corrected.

**What `31ef0d4c` left.** A chain that it converted is reviewed once: the desk reads it up to the conversion, and enters what is missing. Entries that were dismissed, and whose party has joined, come back.
If the payer has left since, its heir cannot read that chain, and gets an entry with no amount. The mark is a record of its own. A higher ledger version would have stopped standbys that are not upgraded yet.

**Tests.** `TestAnEarlierPaymentToADeskThatJoinsLateIsInSuspenseOnce`, `TestAnEntryThatWasDismissedBecauseItsPartyJoinedComesBackOnce`.

**Cost.** A desk that `31ef0d4c` converted reads the earlier part of its chain once more. A person may have to dismiss an entry a second time.
