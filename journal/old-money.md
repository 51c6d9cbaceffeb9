# The money of earlier releases

[The sweep](sweep.md) has since replaced what this says of wallets' conversions and of their returns that wait.

## The problem

Ten of the 36 known issues of `871c664` were about money or ids that an earlier release had left. Each had been met with a patch: when a return arrived, four `recall` functions
searched the folder's events or the chain for its payment, and set hidden flags on the note. Six kinds of record told an heir what a hand-over had found.
That was about 1,200 lines, and what it could not prove had only two ends. The note waited in the mailbox for a listing or a carry-over that might never come, or it was dropped.
It also meant that no chain could ever be pruned.

What the releases left out:

| Release | Tags | Debts | Sums of payouts | Salt of outputs |
| --- | --- | --- | --- | --- |
| `e5b2282` | no | no | no | no |
| `b39d9fb` | yes | not to listed keys | no | no |
| `04f6aac` | yes | not to listed keys | no | yes |
| `871c664` | yes | yes | yes | yes |

## The design

A desk's first claim reads its chain once, with the folder's events, and writes records from which a return is judged with no further reading (`client/internal/upgrade`).

- **The first release's payments get ordinary tags.** The first idea was one sum for each payee. But a sum cannot stop one payment from coming back twice, and a forger could
  have marked another's payment as returned. With tags, the ordinary rules do it all, for wallets too.
- **One record says how much a payee may return** beyond its debt. If the folder lacks a transition, that record has no amount (a bank that was listed then) or no payee (anyone).
- **What those records explain and do not prove goes to suspense.** Everything else is a forgery, as before.
- **A suspended return lowers the debt at once,** below zero if need be, and a later carry-over makes that up first. Otherwise the wallet could spend the carried debt, and a
  person could settle the same money to the balance. A test makes 2,000 random orders of returns, spending, settlements, hand-overs and carry-overs, and adds up the books.
- **Each transition repeats the list's totals** while it has entries. So `balance` and `disclose` need one read, at any transition.

| Question | Turned down | Chosen |
| --- | --- | --- |
| A full list | Let the note wait, which lets a stranger fill the mailbox. Send it back, which makes money out of a forgery. | Like notes share an entry. Each named party has its own room, and strangers share one. Past that an entry loses detail, and at last is only a count. The chain's movements still have each note. |
| Strangers' amounts | Count them, which lets anyone keep the total from being final. | They are listed, and count in no total. |
| Money paid to a listed key without a debt | Record the debt. But a desk may have exchanged that money, as the manual advised, and no other desk can see that. | It goes to suspense at the conversion. The key's own return draws on that entry. |
| Settling to the balance | A note from the desk to itself, which its events would show. But the balance would lag, and a desk that is leaving does not consume. | A direct credit, which the statement shows as `raised`. |
| A second folder | Let it add what it shows. Sums would then need to know what the first had added and what has come back since, which was most of the old code. | The first writer converts, from all the folders that it is given. Other returns go to suspense. |
| When to read | After the claim, in the background. But the policy is chosen at the claim, and needs the removals that the reading finds. | During the claim. Transitions that a crash left open count as payments to someone unknown. |

Wallets are converted only if their folder has events of the first release, since nothing else in a wallet's chain lacks a record. The tests in `e2e/` open what all four releases
wrote, and all the money comes back with nothing to settle.

## What a second look found

A search for ways to lose or create money across an upgrade found eight, with the released programs. The random test had missed them all: it has one desk, and gives the carry-over the right sum.
They came from four gaps.

| The gap | What happened | The rule now |
| --- | --- | --- |
| A tally knew nothing of returns | Spending was charged to the first desk, even if the wallet had never collected its payment. The return then came to a desk that owed nothing, while another owed that money: 200 became 300. | Spending is charged last to a payment that waits or has come back. Counting only returns was not enough, since one can come after the carry-over. So the tally asks the operators about each payment. That makes tallies differ over time, so they also state the shares that are carried over, and those stand. |
| A return did not always lower the right debt | A bounce with no amount lowered none. A return that no folder showed ate the heir's own carry-over, though no tally had its payment. | Every return lowers the debt as soon as it has an amount. One that no folder shows offsets only its own desk's carry-over. Keeping all of them apart by desk would create money, since an heir has one debt to each wallet, and any return can be the one that finds it used up. |
| The survey read only payments | It suspended a debt that was carried over, missed returns that earlier releases had dropped, and said nothing of what a desk that left had paid a listed key. | It also reads carry-overs and dropped returns. A desk that has left counts as a chain with no folder. Only a key that the survey names may return more than it is owed: being listed is not enough. |
| Lost detail passed for the desk's own money | Wallets' refunds that found no room joined the desk's entry, and a carry-over settled that to its balance. | What a tag proves always keeps its wallet. Any other entry that loses its wallets is `mixed`, and only a person settles it. |

A wallet has no suspense, so a return that names an untagged payment of its own waits for the folder that paid. The price is that a stranger can leave such notes in the mailbox of a wallet of the first release, until that folder is used.

## The fence

Old programs look for no format in a state folder, so only an accident of theirs can stop them. Renaming the folder would have them start an empty one. A folder in place of the lock file
would not stop their readers. Pebble refuses a folder with a file `marker.…` that it cannot parse, and quotes the name. So the format is in such a file, whose name is the message, and which
this release hides from Pebble. The programs of all four releases were run on such a folder, and refused it. In a browser, IndexedDB's own version does the same.

## Where the facts were never recorded

- **One wallet paid another under the first release.** That was a note between two private chains, which no desk saw. When the second wallet spent the money, the desk credited it on that wallet's word,
  exactly as it credited a bank's deposit. So the tally shows a wallet that was paid and never spent, and a stranger that deposited. Both are also what honest books look like, so suspense
  would have to hold every carried balance. The first wallet's own balance is no evidence, since it writes that itself. Only a person who knows the banks can correct the tally.
- **A message's id, sent from another folder before `f7033b7`.** The id is in that folder alone, and the note that the operators hold is sealed at random. To find it, a desk would need every folder that ever had its key.
  To guard against it, each payment would need a second write. Nothing is paid twice: the id then names one message and one payment.
- **Which release made a payment** cannot be seen by its recipient. So a wallet that collected an old payment after its upgrade counts it again at the carry-over. Its balance shows by how much its shares are too large,
  but not whose. With one such desk that is exact. With several, a payment can come back once.
- **A wallet's bounce with no salt** can be opened by nobody, and its amount is only in the folder that paid. A desk puts such a bounce in suspense. A wallet leaves it for that folder, since the desk that owed the money still does.
  A browser has no such record, for this or for a payment of the first release. To believe the return would let a stranger raise the balance that a shop looks at. So the owner raises it by hand.
- **What a desk that left unconverted paid a listed key** is only in that desk's folder. `871c664` handed over a digest of each such payment, from which no amount can be read. So the heir's entry has none.

## Suspicions that were checked

- *A wallet could have a desk pass on a forged carry-over message.* It cannot. A note with a route and no amount is malformed, so the desk passes nothing on. A test now says so.
- *A desk that starts while `send --id` shares its ids could pay that id.* By reading, it can: the desk reads the record before it is changed, and a presence is only advice. It was not reproduced or mended. The id then names one message and one payment.
