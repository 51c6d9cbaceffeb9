# A lone key's payment to a teller that it does not know can be lost (open)

**Found by** a model reading the code. `TestKnownAFloodedTellerDropsALoneKeysPayment` shows it.

**Cause.** A teller returns such a payment. But if it cannot do so at once, and holds 4,096 answers to strangers already, it drops the return. [That bound must stay](../admitted-losses.md).

**Why the payer cannot tell.** Operators name only a payee's treasury. To refuse all members of an unlisted one would stop payments to its desks.
A fix takes a new answer from the nodes, and a read before a lone key's payments in both clients.

**The attempt** is [a patch](../teller-question.patch), and is not landed. `AskStanding` says whether a chain is a teller's, and both clients ask before a lone key pays from its own balance.
Its test failed for each client without it, and passes with it. So do the 48 tests of `client` that use `funded`, and TypeScript's own. The rest of `client` and the e2e tests were not run to their end.

- It fails `TestAWalletPaysInTwoCallsAndCollectsInThree`, since every such payment gets a third call. That test's key pays itself, so leaving those payments out might pass it, but would only hide the call.
- Unless the payee is a member, the question needs a majority of the payee's shard, and the key's later payments wait behind it. Today they commit, and wait to be delivered. To pay when no answer comes keeps the loss.
- It leaves part of the loss. Operators know a teller only from its first transition on, so a payment to one that has never run still goes. So does the payout of another treasury's desk that lists a teller as a sender.

**Rejected on paper.** Having operators bounce these payments: they cannot tell one from a bank's return of a payout.
