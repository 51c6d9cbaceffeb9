# A wallet that upgraded late lost a passed-on payment to a recall

**Found by** a model testing upgrades. A wallet that had run `receive` under `871c664` was paid 200 under that release. Its payer recalled that after the upgrade.

**Cause.** [An earlier fix](passed-on-payment-cannot-be-recalled.md) made such a payment recallable. A teller knows of a use only by an open account or a sign of use, and that release left neither.

**Fix.** The Go and TypeScript clients again refuse that recall, and call the payment `arrived`, as `31ef0d4c` does.
Counting the payee's own chain as a use would be better, but a teller may not read it. That needs a new question to the operators, which must not tell everybody whether an address is in use.

**Test.** `TestAPassedOnPaymentStaysWithAWalletThatHasNotUpgraded`.

**Cost.** A passed-on payment to a lost key cannot be recalled.

[The teller now refuses it too](wallet-from-before-tellers-loses-a-payment.md).
