# An heir called its leaver's sale unpaid

**Found by** a model trying the suspected faults. `sale` at the heir said `unpaid`, with no word of the desk that had left.

**Cause.** A reference is one desk's own, and the answer did not say so.

**Fix.** The answer names the desks whose keys must be asked too. Handing the sales over would be wrong: two desks can both have an `order-17`. The heir would then call its own unpaid request paid, or refund another customer.

**Test.** `TestAnHeirNamesTheDeskThatAnswersForItsLeaversSales`.

**Cost.** None.
