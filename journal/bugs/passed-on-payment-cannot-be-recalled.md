# A payment that a desk passed on could not be recalled

**Found by** a model testing suspected faults. A wallet paid a lost key just before the upgrade. `fate` said `arrived`, and `recall` that the payee had claimed it.

**Cause.** The client never asked a teller about an earlier release's payment. The teller took a recall only from the desk that had passed it on, which has no reason to ask.

**Fix.** The payer's home may recall any credit of a wallet's, and gets the money. The clients ask about each part under the start of its note's id. Tellers' records were right, so this works for credits of `31ef0d4c` too.
Only the store that paid knows the parts, since earlier chains list just the first note and no payee. Any other is told so.

**Test.** `TestAWalletRecallsWhatADeskPassedOnAfterTheUpgrade`.

**Cost.** The `fate` of such a payment to a wallet now needs that wallet's teller, as any other's does.

**Withdrawn** from the clients, with its test, since [it took money from wallets in use](used-wallet-loses-a-passed-on-payment.md).
