# The limits of access that stay

[Stolen keys](stolen-keys.md) has the proof for a desk with no recovery key, and [many keys](bugs/many-keys-delay-a-return.md) those for floods of returns and of assets.

**An asset that one desk alone has had.** A close must prove each asset's total. If only one desk holds the asset, that total is its balance, whatever the proof looks like.
The most that could be hidden is which desk it is. But the auditor checks each deposit against its bank's statement, which names the desk.

**A replaced key's bare deposit, at a key that credits anyone.** This one is a choice. Such a key takes the same amount from any fresh address, so the thief gains no money, only the desk's name on a row.
To ask about every sender would cost a read from a majority for each deposit, and make it wait for its sender's shard.

**A gateway's thief.** Clients show a gateway their tokens, so whoever runs it sees those. A bound token is useless to it elsewhere.
It can fence a desk because nodes take the gateway's word for a claim's key. Claims that the desk signs itself would end that, with a new client protocol. That was not tried.

**Accounts that a cent opens.** A wallet that has passed its cent on looks like a customer who has spent all, and its record holds the number of its last advice and its limits.
Each costs its opener an order within a token's rate. A charge or a limit for accounts would refuse honest customers too. Moving idle records out of a teller's folder was not tried.
