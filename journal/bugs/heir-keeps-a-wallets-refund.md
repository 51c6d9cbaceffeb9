# An heir came to own a wallet's refund

**Found by.** A model that tested the money rules on real processes.

**How it showed.** A wallet that credited its desk by its list paid a shop through that desk, which left. The shop turned the payment down. The wallet sent the heir's
refund back as untrusted, and the heir credited itself.

**Cause.** A wallet knew a return only from the desk that it had paid, so the heir sent a plain payment, which is judged by trust.

**Fix.** The heir's note names the wallet's payment, the desk and the payee. The wallet checks its own tag, and asks the operators whether that desk has left the
sender's account. It then books the note as that desk's return, once. (`client/standin.go`)

**Test.** `TestAWalletTakesAnHeirsRefundAsTheReturnOfItsPayment`. `TestOnlyADeskOfItsAccountStandsInForOneThatHasLeft` tries to create money with it.

**Rejected.** A new field in the route is tidier than words in a memo. But a wallet of an earlier release would consume that note as malformed, where it
credits a payment. The tag alone is not enough: the payee knows all that it covers, and could keep the money and refund it too.

**Cost.** One question to the operators for each closed desk in a page of notes. A wallet of an earlier release still judges the refund by trust.
