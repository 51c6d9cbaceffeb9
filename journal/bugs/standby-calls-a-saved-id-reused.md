# A standby called the exact repeat of a saved payment a reused id

**Found by.** A model that tested the fixes of the ids, as a lead. The test below then showed it.

**How it showed.** A desk paid an id, a repeat with another amount was rejected, and the desk later came to record its ids one by one. Just after a takeover, an empty standby rejected the exact repeat.

**Cause.** The rejected repeat had left its terms in the id's record. The standby read that record before it had searched its archive for the payment.

**Fix.** A writer reserves an id only once it knows that the chain has not paid it.

**Test.** `TestARejectedRepeatsRecordDoesNotHideAnArchivedPayment`.

**Cost.** Until such a standby has read its whole chain, it does the two one after the other.
