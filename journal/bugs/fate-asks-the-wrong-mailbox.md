# `fate` asked the wrong mailbox after a rejected repeat

**Found by.** A model that tested the clients on real processes.

**How it showed.** A desk's API paid an id. `pay` with that id and another recipient was rightly rejected. From then on `fate` in other folders said `waiting`, of a payment that was consumed.

**Cause.** The rejected command had recorded its terms under the id. `fate` took the recipient from that record and the note from the chain, and never compared their terms.

**Fix.** The record's recipient counts only if its terms are those that the chain paid. Otherwise `fate` says that only the paying folder knows.

**Test.** `TestARejectedRepeatDoesNotChangeWhereAPaymentIsLookedFor`.

**Cost.** None.
