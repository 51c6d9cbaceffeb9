# Any desk of a treasury could take what its closed colleague was owed

**Found by.** A model that attacked the fixes of the heirs' code on real processes.

**How it showed.** A wallet paid a shop that left without consuming it. Another desk of the shop's treasury wrote a return in the shop's place, for a wallet of its own. The real bounce then counted as spent.

**Cause.** The heir checked only that the shop had left the sender's account. I had thought that moving a debt harms nobody, but a bounce needs that debt.

**Fix.** The sender must be the shop's heir, or an heir of that one.

**Test.** `TestOnlyItsHeirGivesUpWhatAClosedDeskIsOwed`.

**What is left.** The heir that the shop chose could still do it: see [closed-desks-heir-takes-a-bounce](closed-desks-heir-takes-a-bounce.md).

**Cost.** One question for each closed desk in the line.
