# A desk leaves, and no money goes with it

**Problem.** Operators took notes for a closed chain, which could never consume them. Five payments made just after `account apply` were all
"saved", and 500 USD were gone. A wallet went on paying through a closed desk. One dormant wallet, or one payout to a bank, kept a desk from leaving at all.

## What was on its way

A payment is committed in its payer's chain, and reaches its mailbox some time later, in another shard. That time has no bound. Operators cannot read it.

| option | verdict |
| --- | --- |
| The leaver closes its mailbox, drains it, and then closes its chain. | The obvious plan. A payment that is committed and not yet delivered is then refused for ever, and its payer is debited. It also needs the leaver's key. |
| Operators refuse a transition that pays a closed desk. | The payer's replica may be on another node, so it can only guess. It narrows the race, and leaves it. |
| A closed chain may still write returns. | Operators cannot tell a return from a payment, so a removed desk could go on paying. |
| The heir gets the leaver's key. | It would read the leaver's whole history, and nothing would ever close. |
| Payers search closed mailboxes for their own notes. | Every payer would poll every closed desk for ever. |
| Operators send the sealed payment back, and its payer opens it. | Chosen. It needs no order of events, and no key of the leaver, so it also covers `--abandon`. |

Only the last was built. Admitting a note costs one lookup in a map that is nearly always empty.

**When is it safe to bounce?** I first took a majority that holds the closing claim for enough. It is not: a tail at one other replica can still be adopted by a later term, and
consume the payment. So a replica repeats the closing, and bounces only once that is granted. With that step taken out, the simulator reports "consumed and bounced".

**How does the payer know the amount?** Its tags only confirm a guess. Recording each output's content would cost about 10 bytes for a plain payment and 80 for one that is passed on, for ever.
Deriving the outputs' HPKE keys from a salt costs 16 bytes for each transition. Deriving them from the stamp alone costs nothing, but two drafts of one number in one millisecond would share a nonce.
The price is that a stolen key can open its own outputs, given their ciphertext. Payments of earlier releases have no salt. At first their bounces were consumed
and credited nothing. Now the payer's events give the amount, and a writer that lacks them leaves the bounce waiting.

**Bounced payments are not deleted.** Deleting a note that is not consumed would weaken the rule that the simulator checks most. Each replica records how far
it has come whenever it has nothing left to send. Before that, every restart sent the whole backlog again, for the payers' spent sets to drop.

**Two desks that leave.** A bounce to a payer that had closed meanwhile was lost, and the manual only warned of it. None of these was timed.

| option | verdict |
| --- | --- |
| A desk may not leave until all its payments are consumed. | Its key alone cannot list them. Recording each would cost every payment about 35 bytes for ever. |
| The heir opens the leaver's bounces. | It needs the leaver's key and the salt of every transition. |
| The later of the two settles what is between them. | Chosen. Amendments have one order, so it knows that it is the later. It costs nothing until a second desk leaves. |

The later desk asks the operators whether an output or a bounce is still on its way between the two, and waits. Whatever there was is then in its
own mailbox: a bounce, or a payment of the desk that has left. It consumes both kinds, even after its hand-over, and cannot leave while either waits.

**Desks of different accounts** have no common order, and a desk that is abandoned checks nothing. So their bounces were still lost. None of these was timed either.

| option | verdict |
| --- | --- |
| Each desk looks again after its closing, and tells the other's heir. | A payment or a bounce may be on its way while both look, and the payer does not know whom to wait for. |
| The leaver's key passes on what comes back later. | Somebody must notice, perhaps years later. A payout leaves no debt to check the amount against, so a removed desk could mint. |
| The heir takes back all that it owes to a closed desk. | It would also take back what that desk had credited. |
| Operators pass the bounce to the heir, who can open it. | Chosen. It needs no order, and nobody's word but the operators'. |

What had ruled that out was the key and the salts. A desk now seals its outputs with a key that is derived for that alone, and hands it over like a debt.
The salts would be 16 bytes for each transition of its life, so each is in its transition's public part, where the operators find it. That costs a paying desk's
transition 18 bytes, or 35 if it had no public part. The price is that an heir could open any payment of the leaver's, if an operator had kept the note and gave it the salt.
The rule above stays, for payments of earlier releases, and for desks that leave with no heir.

**An heir does not choose to be one.** Operators believe the leaver's word, and anyone can found an account. The first version took a missing key for the zero one,
so a stranger could mint any amount at any key. An heir now opens a bounce only with a key that a colleague handed over, and consumes a stranger's as junk.
It also books the bounce by the rules of any return. Without those it credited a declined direct note, and a payment that the payee had already spent.

**A second reading found two more faults.** An heir believed any key that a colleague handed over. So the thief of one desk's key could leave a stranger's
at the others, and mint there long after that desk was removed. The operators' stamp on the payment must now name the heir's own account.
And a desk followed a closed payer's heirs anew for each bounced return, which takes 64 calls if a stranger names itself. With 200 such bounces on loopback, a run was
stopped unfinished at 50 s, its build and setup included. A writer now asks once for each closed desk, and consumed them in 0.6 s (one run).
An old answer is safe: the return bounces again, and each step leads to a desk that closed later.

Two cases with a full mailbox remained: [a return that was dropped](bugs/heir-drops-a-return-for-a-full-wallet.md), and
[a bounce that was not tried again](bugs/running-heir-never-retries-a-bounce.md).

**A desk that has named its heir leaves it the bounces from other treasuries.** It has handed over the debt for those payments, and so took them for spent.
In return, the loss of a payout that an earlier release sealed begins at the hand-over, and not at the closing.

**A desk that does not trust the leaver** sends its payment back, and that return bounces. It then sends the return to the heir. The heir has no tags, but it has
the debt, and a creditor may always give that up. If that return bounces too it is never kept, since the leaver could name a desk that is trusted and about to close.
Three cases were lost, since the heir could not check them or was not sent them: [a refused payout](bugs/refused-payout-of-a-leaver-is-lost.md),
[a return whose sender has left too](bugs/return-between-two-leavers-is-lost.md), and [a wallet's refusal](bugs/wallets-refusal-of-a-leavers-payment-is-lost.md).

**A return can bounce too.** Its payer has gone, so whoever refused the money keeps it, if it trusts that desk. The debt for it is already with the heir.

## Debts

The leaver sends its records of debts to one heir, 400 in a note, and names the heir in the public part of its changes.

- **It stops consuming first.** Otherwise it would tell a wallet "I owe you 0" for a debt that had just moved, and the wallet would believe it.
- **It may close only once the heir has consumed it all.** Wallets learn of the heir only at the closing, so none arrives before its money.
- **It states that it is leaving, and only then checks its heir.** So two desks cannot hand over to each other.
- **Wallets ask, and are not told.** The register keeps half of each address, so the desk could not write to them. With bounces alone, each wallet's first
  payment would fail. The question costs a wallet one round trip to one node before it pays, with no signature and no barrier.

Handing over 200,000 debts took 15 s, adopting them 1.4 s, and the leaver's check 4.7 s: one run, with five nodes in the same process, on cores that other work shared.
The hand-over commits one note at a time. It happens once in a desk's life, so I left it so.

`account apply` had a race of its own: a running desk could consume a payment between the check and the closing. It now fences the desk, has it stop consuming, and checks again.

## Payouts

A flag on `pay` would have left the documented way, which is to pay the bank, wrong by default. A listed sender is where money comes from, so a payment to one ends it.
The note says so, which lets the bank return it although no debt was recorded. A wallet that a desk lists is treated as a bank.
