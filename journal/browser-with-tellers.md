# The TypeScript client and the page, with tellers

**Problem.** Both clients use the same keys and chains, so TypeScript had to move to [tellers](tellers.md) with Go, and keep what its manual promised.
Several of those promises rested on each payment being a transition.

## What each promise rests on now

| Promise | Options | Chosen |
| --- | --- | --- |
| A repeat gives the first note id, and a return names it. | Each try of an order is a fresh note, so its id differs by device. | The `Ref`, padded with zeros. Go does the same. |
| `pay(id, payment, seen)` pays nothing after a payment that its caller has not seen. | A new kind of mark would break callers. Counting every waiting verdict as unseen costs a transition for each payment. | Only other stores' verdicts count. If one waits, the call clears it into the chain before it says `paid_since`, so a transition's number can again say "seen". |
| `collect()` returns every credit. | Clearing would consume some behind a shop's back. | The store keeps what was cleared, for the next `collect()`. |
| An id pays once across the upgrade. | An `nrpay1.` id had no record, and a transition that a minority holds can commit at any later claim. Reading the chain is not enough. | Claim the chain, and then bind the id. |
| A stored refusal never turns into a payment, even if the operators lose it. | A second record on the side chain, which a drawn id lacks. | Order it with a deadline of 0. That fetches the first verdict, or has the id refused. |
| A far node names no treasury. | With no tellers, a wallet would show nothing and discard its advices. | `Network.fetch` throws until it is given them. |

`seen` is weaker than it was. The chain made the check and the payment one step. Now two devices that check within the same moment, or while their teller is down, both pay.

## The balance is in the mailbox

So whoever fills a mailbox could hide its owner's money, and stop its payments. My first version read all of it for each balance.
The inbox, the balance and the statement now share one scan, and open only the notes that they need. A balance or a payment that is 128 KiB behind asks the teller instead.
If that does not answer, it reads on. At first it failed there, and a key with a full mailbox could not pay from its own balance, since a teller omits what has no room.

Two wrong guesses:

- Looks took turns at the scan. In an outage each used up a timeout of its own, and the page never got to say that its notes were unknown. They now share the fetch.
- Every payment waited for the clearing once 64 advices had piled up, for programs that close at once. Of 500 payments, 64 at a time, the p99 was 7.3 s. Now only a wallet's first clearing waits, and it is 1.4 s. The median rose from 0.2 to 0.9 s, at the same rate.

## Figures

Chromium, five nodes and two tellers shared four cores of a busy machine. These are two single runs, so they show only the order of size.

| Call | Took |
| --- | --- |
| `send`, one at a time, median | 12 and 17 ms |
| `pay`, one at a time, median | 23 and 28 ms. The p99 of 150 ms is probably the payment beside a clearing. |
| The same after 5,600 payments | 23 and 37 ms |
| `statement()` of 5,706 entries, on a new device | 0.4 and 0.5 s |
| The page, from Confirm to Saved, with that history | 0.3 to 0.8 s |

## The page while its operator is down

The key is stored under the page's origin, so another operator's page cannot stand in. A service worker asks the operator first, and serves its copy after a failure, a status from 500, or 3 s.
Serving the copy first would be faster, but a reload would then not bring a new release, and the nodes refuse an old one.
The copy's name is a digest of the page's files, so they are always of one release.

## Limits

- The page cannot tell that a download was cancelled. So the key's reminder stays until its user says that the file is saved.
- It does not know the treasury's period for claiming, so it cannot say when a recall will work.
- An order's entry has its `Ref`, and not its id. Only the store that paid it lists the id.
- The statement reads the whole mailbox, so behind gigabytes of junk the page lists nothing new until those are collected.
