# The last known losses of money

**Problem.** After the move to tellers, a search on real processes and a reading of the rules left a dozen ways to strand money or to answer wrongly.
Each fix here has a test that failed without it. The options that were turned down were judged by reading, and none was built or timed.

## Money at a teller that nobody could reach

**A debt to another treasury's desk** was swept like a wallet's, and that desk never orders.

| option | verdict |
| --- | --- |
| The sweeping desk asks whose address it is | It has only half of it. |
| The foreign desk orders the money back | Its network file need not list those tellers. |
| The payer recalls the amount | The recall can overtake the sweep, and the payer may have left. |
| The teller moves the whole account to suspense | That would take the unclaimed credits too, which go back one by one. A deliberate break shows it. |
| The desk turns the payment down. If the debt is gone, the payer has the home mark the account, and all swept money goes to suspense. | Chosen. The mark makes the order of the notes irrelevant, and the teller checks it with the operators. |

**A join that was in doubt at the upgrade** could commit after a colleague had swept its debt, and the desk then credited the payment too.
Moving the release's tag to the second transition only moves that race to the first `receive`. Suspense cannot dismiss real money. So the same mark voids that money, when the desk's own sweep reaches its home.

**A desk that has left** has no chain to recall by. Its heir cannot do it alone, since a payment's `Ref` comes from the payer's seed, and only the payer's chain names the payee.
To hand over every unclaimed payment, the desk would have to ask about each that it ever made. So its key sends a direct note, and the money bounces to the heir as any return does.

## A device that does not trust the treasury

| option | verdict |
| --- | --- |
| Stop, or leave such advices in the mailbox | Anyone can found a treasury, and so stop any wallet or fill its mailbox for good. |
| Keep a view for every treasury | Strangers would fill the register. |
| Record what the advice says with its signer, and vet it when the chain is read | Chosen. A view that exists is marked stale, so other devices inquire. A forged advice now costs the chain up to 4 KiB, as a real cent's memo always could. |

A Go key that trusts no treasury now also records each `nrpay1.` id, which is one more write for such a payment.

## The carry-over

Its message took what the wallet's own balance had, which is wrong both ways. A shortfall is now recorded, and later returns make it up.
A payment does not say which release made it, so the message names the notes that the tally found consumed, and the wallet knows which of those it never credited.
A notice from the wallet to the desk would have needed no record, but costs a note for every uncollected payment of every release, and can miss the tally.

## Others

| question | turned down | chosen |
| --- | --- | --- |
| How a teller hears of a bank in time | Read the roster for each page, as a desk does. That adds a majority's round trip to every purchase. | Whoever applies the change sends it a note before returning. It also sends back what a desk still pays as to a wallet. |
| A verdict for a full mailbox | Let answers pass the quota: operators cannot tell one from junk. Send the advice to another address: its owner would take that for its own account. | A `Denial` to a key that the wallet draws. Nobody consumes it, so the wallet asks only when 128 KiB wait. |
| A cleaned id | [Four options](spelling-of-ids.md), which all overlooked that the folder has the ids in full. | The folder looks once, and the clean id stands for the one that it paid. |
| Whose debt an heir returns | Its word | Suspense, unless a tag proves it. |

## Wrong answers of the clients

| what was wrong | turned down | chosen |
| --- | --- | --- |
| A network file that trusts no treasury called a wallet empty, and closed its id. | Stop at any such advice: a stranger could stop a bank. | Stop only if the key's own balance falls short, and the mailbox or the chain shows an account. A file that trusts only another treasury is still believed. |
| A full mailbox's old balance passed for current. | An error: 128 KiB of junk and a silent teller would hide any balance. | Ask the teller once that much waits, and mark the balance if it is silent. TypeScript asks once a minute. |
| A takeover that met an owed past read the same pages again, and each renewed its payments' time. | No renewal, which fails a long takeover. | Only a step past the failed tries counts. |
| A statement counted an advice twice if later ones were cleared first. | Clear in order: one long memo would stop all clearing. | The reader matches it with the view that overtook it. |
| A freeze erased the limits of a rival change. | | It sets only the freeze, and the command repeats the rest. |
| A replaced desk called a paid sale unpaid. | Claim again, which holds up payments at each poll. | Read the chain's head first. So a new request needs the operators too. |

## Left open

- **Another device can miss a verdict for a moment.** An await answers from one operator's copy. Waiting for a majority would add a survey to every purchase, and an inquiry for each read would add a note. No money depends on it.
- **Omitted advices are missing from the history.** A teller would have to hold any number of them, with their memos, for a wallet that a stranger keeps full.
- The two marks apply only to an account that was never opened. Nobody reports a foreign desk that consumed its payment under an earlier release and kept it.

## What cannot be mended

- **One wallet paid another under the first release.** [No desk saw it](old-money.md#where-the-facts-were-never-recorded), and honest books look the same. That page has the other facts that were never recorded.
- **A cleaned id in another folder.** Chains and records have only digests, and the spellings that read alike are endless.
