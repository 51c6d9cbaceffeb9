# A recovered desk forgot that it had handed over

**Found by.** A model that tested the money rules on real processes.

**How it showed.** A desk handed over, had its key replaced, and left. Its chain closed with no heir, so its wallets dropped their records and could never spend
that money. If it consumed first, it told a wallet that it owed nothing, with the same result.

**Cause.** The record that a desk is leaving names the key that signs, so that a thief's word does not bind the owner. But the debts had gone, whoever signed.

**Fix.** A desk with a record of a note that went to an heir is leaving, to that heir, under any key. Stating that it leaves never withdraws an heir.
A desk whose chain has already lost its heir is refused until it hands over again.

**Test.** `TestARecoveredLeaverKeepsItsHeir`, in both orders.

**Cost.** A thief who hands a desk over forces it to leave, and its staff to join with a new key. Trading on would strand its wallets, since nothing
tells them of an heir while the chain is open. A thief who only states that it leaves still binds nobody.
