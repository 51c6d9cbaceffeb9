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

- What nobody lists stays lost: a debit whose payee is unheard.
- If a wallet's order to another teller's wallet is lost too, and is never repeated, that wallet keeps the money. The close shows it.
- What a desk passed on is not rebooked, nor is a sweep or an estate that an earlier release consumed. Rebooked payments count against no daily limit.
- TypeScript stops as Go does, and needs the command to go on. It keeps its search for a stored payment's note, since `reconcile` cannot read a browser's store.

## Sweeps and estates

These move records, and a payee's chain kept only that such a note had come. So only `--give-up` went on, and the desk sent them again.

| Option | Verdict |
| --- | --- |
| The payee tells a repeat, by a running total for each debt | It needs no rows. But both ends keep a record for each debt for good, and the pair's counts differ once a survivor and its repeat have both come. |
| A movement for each debt | Statements and `Adjusted` read movements, and an estate has sums that are no money. |
| **The payee's chain keeps the slip** | Chosen. It is an edit under a key that the next such transition writes over, so the register does not grow. The sender takes the same records out. |

Rows alone did not close the entry: a person who gives up without the teller's rows would still have the desk sweep again by itself. So giving up on a colleague is recorded, and no parcel leaves until its rows come or it has left.
A record can have less than the parcel took, if the lost transition had just added to it. The rest is taken when it next grows, as arrears are.
The simulator's twin now loses sweeps and hand-overs, and must also end with the member's debts, suspense and payout sums. The cost is one more copy of each such slip, which was not timed.

## Writing off lost notes

A close waits while a payee has got fewer notes than a colleague has paid it, and a lost note kept that so for good.

| Option | Verdict |
| --- | --- |
| The auditor stops waiting | The amounts are hidden, so no report could name the loss, and that pair would never match again. |
| The payer takes its debit back, or sends the note again | An old disk may bring the note back in a later recovery. A payee does not look up each `Ref` that it consumes, so it would credit both. |
| The payer lists each lost note, and the payee books a flow of a new way | The first design. It takes a search for every note, an exchange of files for each pair, a record for each note, and a ninth way where three bits hold eight. |
| The pair shows its whole net | That tells the auditor all that two desks have traded, at every later close. |
| **The pair shows only its difference** | Chosen. No chain is written, and no answer has a new field. |

Both members commit to the same random amount from their pair's secret, and give their net less that amount as a line in the clear. The range proof and the match of commitments work unchanged, and the two lines add up to the loss.
A payer that overstates a loss only lowers what it can prove it has. A note that comes back needs no rule, since the difference shrinks.

Counts cannot tell a lost note from a late one. So a pair is measured only if the network was recovered since the last sound close, the root stays while it is, and a person accepts the amount.
A late note must stay away through three answers to be written off, and the next close takes it back. The money is not restored: the two members settle that.

The simulator closes as if every note on its way at a root were lost, and the write-off must be what its oracle has in flight. With that on for each of 100 seeds, 46 had such a root, and all agreed.
Two of its first failures were the check's own: a note to oneself is lost only with its debit, and an earlier release's note has no flow.

At first `--expect` was compared with the total less the losses. The banks still have that money, so their figure failed every later close, and a made-up deposit of the same size made it pass. It is now compared with both together.

## Write-offs on separate processes

Six desks, six wallets and two tellers paid each other for 6 s, and were killed. Half of the shards then went back to a backup at all five operators, and each member reconciled by the commands.
In four of five runs the close named what was missing, and after `--accept-openings` its figures were the sums of the desks' and the wallets' balances. Two of those also had an opening position, of 10 and of 77, from tellers' `awaited` rows, and so failed `--expect`.

- In the fifth run an active teller that had rebooked did not answer the close for 36 to 65 s. The machine was heavily overloaded. Three more runs with its errors printed did not repeat that, so the cause is not known.
- Twice, one operator then got back its disk from just before the recovery. That node stayed at `catching up`, for 90 s in the longer try, and gave no reason. The other four served, and no lost note came back.

## A bank's lost return

No recovery stops a bank from consuming. So if the transition in which it turned a payout down is lost, it returns that payout again. The desk checked only the sum that it had paid the bank, and ended with 940 for 900, in a close with no fault.
The bank's own `reconcile` saw nothing, since it had never paid that desk.

| Option | Verdict |
| --- | --- |
| Stop a lone key's returns until it has reconciled | A return that a desk has consumed shows nowhere, so every payer would have to list. |
| **A member records each payout that has come back** | Chosen. It costs one live record of about 25 bytes for each, and needs nobody to do anything. |

The first version dropped every second return that was like the first. But a bank's own software may return a payout in equal parts, and a test of that failed.
So the second is dropped only if either is older than the mark. Equal parts that a recovery comes between are taken for a repeat.

The simulator's shady bank never repeated a return that its sum covered, in 100 seeds, so unit tests guard this rule.

A review found that neither client can return a payout in parts. Each copies the transfer's whole `Payment` into its return, so only software that writes its own slips makes one. It then closed four gaps.

| Gap | Rule |
| --- | --- |
| A lone payer was credited twice. | It keeps the same record, in Go and in TypeScript. It consumes before it reconciles, so the rule reads the network's mark as well as the chain's. |
| An heir took what its leaver had taken. | A hand-over moves the records with the sums. So does the bequest of a desk that leaves with none. The client adds that table, since one more note would change the simulator's random draws. So the simulator does not run this. |
| A payee kept a payment whose return it had rebooked. | The open survivor now decides the transfer. Before, it only dropped a second return, so an application that changed its mind doubled the money. That held for desks too. |
| A desk's listing lacked a bank's return that it had consumed. | Its movement keeps that stamp's place. A listing leaves out a dropped repeat, which it would have called a payment. |

The first version of the third rule failed in the simulator. Two wallets that pay one request share a `Ref`, and a survivor names no payer, so the shop turned down the wrong one. Requests are now left to the rules as before.

Two ways to save the later of two equal parts were worked through, and not built.

| Option | Why not |
| --- | --- |
| The doubtful return goes to suspense, where a person may dismiss it | It must come out of the sum that was paid, or a bank could fill the suspense. A dismissal does not restore that sum, so a true repeat would leave a later honest return uncovered. That moves the loss to banks that run our software. |
| Only the bank's `reconcile` guards, from the payers' rows | Nothing stops a bank from consuming first, and nothing tells it whose rows it needs. |

A dropped part takes nothing from the sum, so the bank can still return it in other amounts. An exact rule needs each payout's amount at its payer, which is a live record for every payout and not only for those that come back.

**Parts of one transition are now told from a repeat.** Their notes have the same time, and a repeat is made after the loss. So software that splits a return in one go loses nothing.
Parts of different transitions resist. Comparing the stamps' numbers was worked through, and fails on these two histories:

| | The bank's transition 5 | Then | Its transition 6 |
| --- | --- | --- | --- |
| Two parts | returns half | A recovery loses nothing of the bank's. | returns the other half |
| A repeat | returns half | A recovery loses 5, and the bank writes another 5. | returns that half again |

The payer gets the same two notes in both, and may not read the bank's chain. The payout's amount covers both too. So the second is not credited, as before, but its reason no longer says that it was never paid.
It says that it may be a repeat, and that a further part needs another amount.

**A bank that has kept what it had returned is debited by late rows.** Nothing can stop it first: a return that a desk has consumed shows only in that desk's chain, which no outsider may read.
To hold back every earlier payout until all its payers have listed would stop each bank in each recovery, for a loss that needs a lost folder and a change of mind. So `reconcile` looks for each listed return in the lone key's own chain.
If that has credited the payment, it is debited, whenever the rows come. TypeScript now records a payment's `Ref` for this. Payouts that it collected before lack one, and are not found.

## A lone key's last message

A waiting message has a stamp too, and `reconcile` compared that with the last payment of an amount. Counting messages alone would have been unsafe: one sent after the recovery takes a lost payment's number, and hides it.
Counting only those dated before the mark fails when a second `node recover` raises the mark. So a stopped key sends no message either, and three tests of the amount went.

A key whose last output was a return to an earlier payee still got that warning.
Counting returns would hide a loss: a key that runs while old disks resume, before anyone marks the recovery, can give a return a lost payment's number.
So can any key after the mark, since it still consumes. Operators gave only the highest stamp that waits, so that return would have hidden the lost payment beside it.
They now give each stamp's number with its note's time, and a transition's returns bear the time of its record. So the key passes over exactly its own.
A return that an earlier release made can be a millisecond off, and then still warns.

## A teller that gives up on a desk

The unheard desk may have the only leg that is left of a fill. Its late rows were always rebooked, since its numbers were skipped. The harm came before them:
the teller released the whole offer, sent the desk's take back, and refused the wallet's repeat. It then paid the other leg out of nothing.

| Option | Verdict |
| --- | --- |
| No `--give-up` for a teller | One silent desk would stop an eighth of the wallets. |
| The teller tells a desk to pay back | A new note by which a teller debits desks, which a teller's thief could use. The wallet's refusal would stay false. |
| The desk undoes its own leg | It cannot tell the fills that the other leg has had rebooked. |
| **The teller does nothing that it cannot undo** | Chosen. It keeps the desks' earlier offers, lets that desk's takes wait in its mailbox, and gives a wallet's take of its earlier offers no verdict. |

The cost is that all desks' earlier open offers at that teller stay reserved until the rows come, or the desk has left. They also count towards each desk's 64 there. New offers, and all payments, go on.
A desk that is abandoned takes its legs with it, which a close should show.

On separate processes a wallet's repeat stayed in doubt after `--give-up`, and was `saved` with both legs after the late rows. The first try hung: an idle teller learns that `reconcile` has fenced it only with its next note,
so the offers came back only then. `reconcile` now [leaves it one](bugs/six-misleading-answers.md).

## Guards

A browser's guard named the highest entry that it had seen, and a teller uses lost numbers again. The browser now names no entry from before the mark. That misses orders which were already waiting,
so the teller also takes a guard from before its mark to have seen nothing. A rebooked payment has lost its guard, and counts as another device's.
Putting a time in the guard would be exact, but changes the order's bytes. This costs a wallet with two browsers at most one refusal each after a recovery, and that refusal unblocks it.
