# One writer for desks, tellers and lone keys

**Problem.** The [tellers' rules](tellers.md) do no I/O, and stop at any fact that only operators have. The writer's loop must not wait for the network.
And slips name a payment by its `Ref`, while programs match a return by the id of the note that they paid.

**A fact.** The old writer guessed before each note what it might need, and left a note that it could not judge in the mailbox for 10 s. A teller would have kept a shop's first customer waiting that long.
Now the rules say what they lack. The note waits aside, and comes back with its own answers, since some hold only for the notes in hand. A payment holds up those behind it for at most a second.
A "no" to "has it joined?" lasts only until no payment waits, or a desk that had just joined would be paid as a wallet.

| option for a desk's `Ref` | verdict |
| --- | --- |
| A keyed digest of the id | A standby could not get from a return to the note, without a second record of each id. |
| The output's place | It changes when a transition is made again, and a recall would have to search for it. |
| The payout's key, encrypted | Chosen. It works both ways, and the chain records nothing more. A payment with no id is known only to the folder that made it. |

**History.** A teller's movements name no wallet, since two addresses would add 64 bytes to an order's 109. Each wallet records its own advices, with 4,096 bytes of each memo, so that low disks still take the transition.
A teller omits an advice if a mailbox is full. A made-up row for that would have had to be the same in both clients, so readers find it instead, by comparing the rows with the wallet's view.

## What the ported tests found

- The rules took a bank's payment from its own balance for a deposit. That balance is what was paid out to it, so the money would have counted twice.
- A payment to another treasury's desk that had left stayed at the teller, since nobody could turn it down. The random economy counts such money as held, and saw nothing wrong.
  The test of two treasuries expects all money to reach somebody, and came up short by just that sum. A bounced advice now undoes its credit.

## Limits

- An outsider can return a part of a payout, or name any `Ref`. The books are right, but the chain's record that the payment came back has no amount.
- Each mailbox that is newly found full costs a teller its pipeline. Nobody has measured what many such wallets do to it.
- An advice has no idempotency key, so a wallet's statement shows an order's `ref` and no `id`.
