# A desk that never joined kept every total "not final"

**Found by** a model that tested the clients. A new desk's key was lost before it joined, and such a key cannot be removed.

**Cause.** `verify --total` took it that money may be on its way to any desk whose leaf is empty. That is right as far as the root goes, which can hold a payment and lack its payee's join.

**Fix.** Each member asks the operators as it discloses, and signs which of those desks have still not joined. It has paid those only at a teller. The total is final if all say so.
A desk of an earlier release says so only once its chain knows of tellers, since what it paid such a key is in no books until it converts.
Nor does any desk while it has an entry in suspense. The first version forgot those with no amount, and a model that tested it got a final total that was 400 short.

**Tests.** `TestATotalIsFinalOnceAllSayThatADeskHasNotJoined`, `TestAMemberVouchesOnlyForADeskThatItCannotHavePaid`.

**Cost.** The `verify` of `31ef0d4c` cannot read a disclosure that names such a desk. The key still cannot be removed.
