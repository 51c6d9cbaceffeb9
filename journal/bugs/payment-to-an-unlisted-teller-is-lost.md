# A lone key's payment to a teller that it does not know could be lost

**Found by** a model reading the code. `TestAFloodedTellerHoldsNoMoreForLoneKeys` shows the teller's side.

**Cause.** A teller returns such a payment. But if it cannot do so at once, and holds 4,096 answers to strangers already, it drops the return. [That bound must stay](../admitted-losses.md).

**Why the payer cannot tell.** Operators name only a payee's treasury. To refuse all members of an unlisted one would stop payments to its desks.
A fix takes a new answer from the nodes, and a read before a lone key's payments in both clients.

**Fix.** `AskStanding` says whether a chain is a teller's, and both clients ask before a lone key pays another key from its own balance. `TestALoneKeyPaysNoTellerThatItsNetworkFileLacks` tests both.

The first attempt gave the Go writer a queue and a cache of its own for these questions, and all later payments waited behind a silent shard. The question is now one more `money.Need`.
So the payments that wait are asked about together, one whose answer is late is passed over, and a member's role is remembered for good.

- It costs such a payment a third call. Wallets' orders and desks' payments ask nothing.
- Unless the payee is a member, the question needs a majority of the payee's shard. To pay when no answer comes would keep the loss.
- Operators know a teller only from its first transition on, so a payment to one that has never run still goes, unless the network file lists it. So does the payout of another treasury's desk that lists a teller as a sender.

**Rejected on paper.** Having operators bounce these payments: they cannot tell one from a bank's return of a payout.
