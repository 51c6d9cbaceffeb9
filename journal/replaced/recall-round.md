# The test of a passed-on payment's recall

`TestAWalletRecallsWhatADeskPassedOnAfterTheUpgrade` demanded a recall that [is withdrawn](../bugs/used-wallet-loses-a-passed-on-payment.md).
`TestAPassedOnPaymentStaysWithAWalletThatHasNotUpgraded` has the same setting. In Go and TypeScript it demands the refusal, the fate `arrived`, and the payee's balance.
