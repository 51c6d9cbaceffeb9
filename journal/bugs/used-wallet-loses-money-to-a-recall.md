# A wallet that had been used lost its money to a recall

**Found by** models testing the tellers, the clients and the page. A wallet ran `balance` before it was paid, or only sent a message, or called TypeScript's `clear()`. Its payer then recalled the money.

**Cause.** Only an order or an inquiry claimed money, and those uses sent neither.

**Fix.** Every use leaves a [sign](../sign-of-use.md) that the teller reads at a recall.

**Tests.** `TestAnyUseOfAWalletClaimsWhatItIsPaidLater`, `TestASignOfUseClaimsACredit`, and the economy's simulator.

**Cost.** One small write for each client and account that is not known to be open. A question about an unclaimed payment takes the teller a read.
