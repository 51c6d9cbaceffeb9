# A wallet paid through a desk that it knew to be closed

**Found by.** A model that tested the money rules on real processes.

**How it showed.** After two heirs in a row, half of a payment went to the first heir and bounced, so the shop got half.

**Cause.** The wallet moved one share by one step at a time, and made only as many moves as there were closed desks. Two shares can need more.

**Fix.** Each share goes straight to the end of its line of heirs.

**Test.** `TestAWalletFollowsTwoHeirsInARow`.

**Cost.** None.
