# A lone key's payment to a teller that it does not know can be lost (open)

**Found by** a model reading the code. `TestKnownAFloodedTellerDropsALoneKeysPayment` shows it.

**Cause.** A teller returns such a payment. But if it cannot do so at once, and holds 4,096 answers to strangers already, it drops the return. [That bound must stay](../admitted-losses.md).

**Why the payer cannot tell.** Operators name only a payee's treasury. To refuse all members of an unlisted one would stop payments to its desks.
A fix takes a new answer from the nodes, and a read before a lone key's payments in both clients. It was not built.
