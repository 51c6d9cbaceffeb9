# An old debt to another treasury's desk stayed in the total, out of everyone's reach

**Found by** a model reading the rules, as a known issue. The simulator's cash-out then found it in about 1 run in 250, where the paying desk had been abandoned.

**Cause.** A teller heard that such an address is a desk's only from the payer, and only if that desk turned the old payment down.

**Fix.** It also takes the stamp of any credit that the desk turns down, or of a bounce off it. The swept money goes to suspense, where a person can settle or dismiss it.
Someone must still pay that address once: [nothing else gives the teller all of it](../never-recorded.md).

**Tests.** `TestADebtThatAnotherTreasurysDeskHasCreditedCanBeDismissed`, and seed 48 of `TestKeysThatChangeRoleStrandNoMoney`.

**Cost.** One more read of an account for each such note.
