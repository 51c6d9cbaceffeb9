# Anyone learned whether an address had been paid

**Found by** a model trying the suspected faults. A new key asked about a payment that it never made, and got another answer for a funded wallet.

**Cause.** The teller said "claimed" of any open account, before it looked for the payment.

**Fix.** A key that is no member learns of an account only through the record of its own payment. See [the design](../sign-of-use.md).

**Test.** `TestOnlyItsPayerLearnsAnythingOfAnAccount`.

**Cost.** A lasting record of 18 bytes for each payment between wallets. An answer about a funded account can take longer, since it may need the archive.
