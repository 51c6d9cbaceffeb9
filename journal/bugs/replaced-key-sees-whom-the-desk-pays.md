# A replaced key can watch whom its desk pays

**Found by** a model that tested the fixes for stolen keys. The old key asked again and again whether a payment to a shop was on its way, and saw five of thirty.

**Cause.** [Another fix](closed-desks-heir-takes-a-bounce.md) let a chain's own key ask that, and went by the address alone.

**Fix.** Only the key that is in force is told.

**Test.** `TestAReplacedKeyDoesNotLearnWhomItsDeskPays`.

**Cost.** None.
