# An heir dropped a wallet's money if its mailbox was full

**Found by.** A model that read the project's own records, which admitted it. Another showed it on real processes.

**How it showed.** A shop turned down a payment that a closed desk had passed on. The wallet's mailbox was full, and the heir consumed the return and sent nothing.

**Cause.** The refund was a plain payment, and only returns could wait in the register.

**Fix.** It waits there like a return, and the debt is recorded at once. Its key ends in a digest of the record, since the heir has only a creditor's word for
the origin, and a forged one must not displace a real one.

**Test.** `TestAnHeirHoldsARefundForAFullMailbox`.

**Rejected.** Leaving the note in the heir's mailbox would let any creditor fill that.

**Cost.** A thief of a desk's key can leave such a record, which the recovered desk then sends. It goes only to a wallet, records no debt, and is no more than
the thief could have committed itself.
