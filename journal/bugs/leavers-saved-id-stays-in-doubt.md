# A saved id stays in doubt once its desk has left

**Found by** a model that tested desks and wallets. From any folder but the one that had paid, `pay --id` exited with 4 every time, and said to repeat it.

**Cause.** A writer reads the chain's ids once it has claimed, and a closed chain denies every claim.

**Fix.** If the claim is denied and the desk has left, `pay` reads the ids with `Prepare`, which needs no claim, and answers from those. A Go program does the same by calling `Prepare` first.
An id that the chain neither paid nor refused stays in doubt, with the reason that the chain is closed. A refusal is a record in the chain, and no other rule for one was added.

**Test.** `TestADeskThatHasLeftRepeatsItsAnswersInAnyFolder`.

**Cost.** None before a claim has been denied.
