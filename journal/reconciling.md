# A recovery stops each payer once

**Problem.** `node recover` merges each shard by itself, so it can keep a note and lose its debit. A repeat in a new folder then paid again, and so did a killed desk's own folder.
A teller paid again with nobody asking, since the order was back in its mailbox. [Earlier tries](half-recovered-payments.md) had the payee turn the second credit down, or the old folder search for its notes.

That entry says that a new folder cannot tell. It can: a waiting note's stamp and a colleague's marks both name a transition that the chain lacks.

**Chosen.** Every payer stops at the recovery's mark, until `reconcile` has booked the survivors. [The rules](../docs/internals/reconciling.md) are short, and the searches of Go's repeats, of `fate` and of payout files are gone.

| Question | Chosen | Instead of |
| --- | --- | --- |
| What stops | All of a member's writes | Only unknown ids. That misses the teller, which pays with no id from anyone, and a desk that sends a payment back twice. |
| A lone key | Only payments from its own balance, and only if it ever had one | All its writes, which would stop two million wallets from collecting. Or only keys whose chain shows a payment: the lost one may be the first. |
| Who goes on | A person's command | Each writer, if nobody is ahead. A payout that a bank has consumed shows nowhere, so that is `ReconcileAlone`, and off. The independent check turns it on: its faults lose nothing, and its dozen stories hold writers throughout. |
| The evidence | A listing that the payee's key makes | Its statement. That lacks the stamps, the notes that wait, and any sign that it is whole or newer than the mark. |
| Who writes | A writer with an empty folder | The key's own, whose folder may be ahead of the chain, or locked by a desk that waits |
| A debit over the balance | Arrears | Consuming the funding first. A teller would have to take credits and leave orders, and a lost deposit would stop a desk for good. |
| The lost numbers | Empty transitions | Using them again. A close counts a note by its stamp's number, so the payee would count what the payer had not yet booked. And no root could hold a colleague whose marks point past the chain. |
| A wallet's payment to another teller | It waits for its order | Tellers recording payer and payee, at 64 bytes a credit. A teller's chain would then say whom each wallet dealt with. |

**Cost.** A chain keeps the `Ref` of each payment that it consumes, which is 16 bytes, and a lone key's also the stamp's place. A draft reads one more record. A running desk asks for the mark once a second. None of that was timed.

## Wrong guesses

- A killed desk's open transition seemed safe in its folder. But the claim cleared its doubt, and the repeat that the stop ended then dropped it, with the only record of that note. A claim that follows a recovery settles no doubt.
- A late row seemed to need only its note's time, to tell it from a new payment with the same number. A chain keeps no such time, and late rows are mostly a bank's consumed ones. So the payer's own transition of that number decides.
- A wallet's first write is signed before it hears of the mark. Sent again after the claim, it would have passed the stop. It is now drafted anew.
- A member's head seemed to be where its loss began, since it writes nothing after a recovery. But `desk recover` does, and took the lost payment's number. With no folder `reconcile` saw no loss, and the repeat paid again.
- A rebooked refund seemed to need only its id. But `sale` said that nothing was refunded, and a new id refunded it all again. Counting it when its id is repeated would depend on someone repeating it,
  and a teller's chain names neither the wallet nor the memo. So it counts at once against each sale that it may have refunded.
- A lost settlement of suspense had a random `Ref`. Its entry came back, and settling that paid the wallet again. The entry's id would not do as a name, since it changes with the sum.
- Late rows seemed to concern only the last recovery. But each `node recover` raises the mark, so an early payer reconciles twice, and a bank's rows of the first time were then dropped unseen.
- A teller's host set its folder aside only once. Its standbys follow the same chain, so a second loss ended all the hosts together.
- An active teller seemed sure to hear of the mark at its next write. But it waited at a place past its restored mailbox's end, and with no standby it then saw no note for a minute. It now asks each second, as a desk does.
- An order from before the mark is in doubt to `fate`, and `recall` took that for "never saved". So it refused every such payment for good, even after its own earlier try was in doubt.
  A recall needs only the payee and the `Ref`, and the payee's home decides. TypeScript erred the other way: it took an advice from before the mark for the money's return.
- A payout file looked its ids up by a way of its own, and so called a row with another amount paid.

## What is left

- What nobody lists stays lost: a debit whose payee is unheard, and a note whose debit stands.
- If a wallet's order to another teller's wallet is lost too, and is never repeated, that wallet keeps the money. The close shows it.
- Sweeps, a leaving desk's debts and suspense, and what a desk passed on are not rebooked. After `--give-up` they are sent again, and the close calls the books wrong.
  Their payee would need a record of each debt to tell a repeat. Rebooked payments count against no daily limit.
- A note that is lost while its debit stands holds up every later close. Under load nearly every loss leaves some.
- TypeScript stops as Go does, and needs the command to go on. It keeps its search for a stored payment's note, since `reconcile` cannot read a browser's store.

## A design for writing off lost notes

None of this is built or tested. A close waits while a payee has got fewer notes than a colleague has paid it, and a lost note keeps that so for good.

| Option | Why not |
| --- | --- |
| The auditor stops waiting | The counts do not tell a lost note from a late one. The amounts are hidden, so no report could name the loss, and that pair would never match again. |
| The payer takes its debit back, or sends the note again | An old disk may bring the note back in a later recovery. A payee does not look up each `Ref` that it consumes, so it would credit both. |
| The payer lowers its flow | Flows only grow, and a member's answer takes pages back by that rule. |
| **The payee books the flow, with no credit** | Preferred. It mirrors rebooking, where the payer books a flow with no note. |

1. Once both have reconciled, the payer lists its notes to that payee from before the mark which the operators neither hold nor know as consumed: each one's stamp, asset and amount, as its flows count it.
   Returns, sweeps and estates must be listed too, since the counts include them. The search is that of `fate`, but for every note.
2. The payee checks each against the operators and its own chain. One transition then records the stamp, and notes a flow from that member and an equal one of a new way, `lost`. The record makes a repeat do nothing.
3. The counts and commitments of the pair now match. An answer gives `lost` in the clear, by asset and payer, and the total is deposits less payouts less that.
4. A close with a new loss ends with a fault that names the two members and the amount, until the auditor accepts it as it would an opening. Every later report still has the line.
5. A note that comes back after all finds its stamp's record. It is credited, and lowers `lost`. That takes a look-up only for stamps from before the mark.

Without the new way the amount would fall into the payee's opening position by itself. That needs no new format, but a report would call it money "from earlier releases", summed with all other openings.
A teller's flow must not count as owed to wallets, as one that was on its way at the root does. The simulator's twin would have to lose notes as well as transitions.
