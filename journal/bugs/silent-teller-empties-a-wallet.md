# A silent teller made a funded wallet look empty

**Found by** a model testing the clients. Its money had been swept to an account that was not open.

**Cause.** An unanswered inquiry marked the balance only for a full mailbox or a stale view, and not for no view.

**Fix.** No view counts as a stale one.

**Test.** `TestASilentTellerMakesNoWalletLookEmpty`.

**Cost.** A bank's balance is marked too while its teller is down, until it has an account.
