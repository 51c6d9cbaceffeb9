# Paying a future desk kept its payer from leaving

**Found by.** A model that tested the money rules on real processes.

**How it showed.** A desk paid all that it held to a key that then joined. It owed nobody, and was told that it had paid wallets.

**Cause.** The [debt that the total counted twice](payment-before-joining-is-counted-twice.md).

**Fix.** The same: the check leaves void records out.

**Test.** `TestAPaymentToADeskThatJoinsLaterLeavesNoDebt`.

**Cost.** None of its own.
