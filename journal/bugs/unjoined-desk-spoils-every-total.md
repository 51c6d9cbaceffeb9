# A desk that never joined kept every total "not final"

**Found by** a model that tested the clients. A new desk's key was lost before it joined, and such a key cannot be removed.

**Cause.** `verify --total` took it that money may be on its way to any desk whose leaf is empty. That is right as far as the root goes, which can hold a payment and lack its payee's join.

**Fix.** Each member asks the operators as it discloses, and signs which of those desks have still not joined. It has paid those only at a teller. The total is final if all say so.
In a treasury from before tellers, that holds only of a key that was listed after those. Two tries to cover the others by the payer's suspense failed:
an entry may have no amount, and a payment of the first release may have no entry. A model that tested them got a final total that was 400 short each time.

**Tests.** `TestATotalIsFinalOnceAllSayThatADeskHasNotJoined`, `TestAMemberVouchesOnlyForADeskThatItCannotHavePaid`.

**Cost.** The `verify` of `31ef0d4c` cannot read a disclosure that names such a desk. The key still cannot be removed.
