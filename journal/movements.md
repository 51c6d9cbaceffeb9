# Movements in the chain

## The problem

Only a state folder knew whom a key had paid. A desk paid its bank 2,000 and lost its machine, and the prepared standby's statement had a `gap` with no amount
and no payee. A member's new device had an empty statement. The chain held a digest of each id and of its terms, which stops a second payment and tells nobody anything.

A statement's only time was the one in the note's id, which the payer chooses. A wallet whose clock was 40 days slow put today's credit in a closed month.
And a payment that a desk had passed on was listed as `uncredited`, with no payee.

## What was chosen

Each change ends in a record: the time of signing, and for each movement its kind, party, asset, amount and id. It is inside the change's encryption, so it needs
no new key, and a replacement key reads it as it reads the balances. It is kept as bytes until a statement asks, so a takeover does not decode it, and a thief's
nonsense spoils one row and not the change.

A reader follows the balances too, and shows whatever the record does not explain as `raised` or `lowered`. That is one rule for settled suspense, for a thief
who leaves a payment out, and for any later code that forgets to record something.

Considered, and not built:

| Option | Why not |
| --- | --- |
| Operators keep the sealed notes | Over 200 bytes a note, and the payer's id is not in a note. |
| The whole event in the change | Memos of up to 256 KiB, and 32 bytes for each consumed note's id. |
| A side chain for the history | A second write, which a crash can part from the first. |
| The operators' time of commit | Five clocks, and nothing signed holds one. The time of signing can be earlier than the commit, if the transition was in doubt meanwhile. |

## Size and time

The budget is 64 bytes a note for both parties' records. Two plain addresses would use all of it. So a desk names a colleague by its place in the account, which only
grows at its end, a record names any other address and each asset once, a drawn id is 16 bytes, and a batch has its id once.

From `go test ./internal/format/movement -bench .`, one run on a shared machine, with 60 desks. The bytes include the record's own 13. The change adds 2 to 4 to frame it.

| Movement | Bytes each, with 1 in a transition | 16 | 1,000 | µs each to encode, with 1 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| A desk pays a desk, drawn id | 38 | 26 | 25 | 1.6 | 1.2 |
| The same, with an id of 14 bytes | 37 | 25 | 24 | 0.9 | 0.3 |
| A desk receives from a desk | 27 | 15 | 14 | 0.9 | 0.3 |
| Anyone pays a key outside its account, drawn id | 70 | 58 | 58 | 2.4 | 1.8 |
| Anyone receives from such a key | 54 | 42 | 42 | 1.4 | 0.9 |
| A wallet receives from one desk | 54 | 12 | 9 | 1.4 | 0.2 |
| A desk passes a wallet's payment on | 55 | 43 | 43 | 1.4 | 0.9 |

Between desks a note takes 39 to 41 bytes in busy transitions, and 65 if each end has a transition to itself. Notes of wallets miss the budget: wages take 70 to 112,
and a purchase about 80 for each of its two notes, since every party must name a wallet's 32 bytes. A transition that moves nothing pays 11 bytes.

These come on top of the 64 bytes of a payout and the 8 of a tag, which a payment already had. A payout's first 16 bytes follow from the id that the record now holds,
so they are the next to go.

## What lengths reveal

Operators see a change's length. A note's length gives the sum of its memo's and its amount's, and a record with an amount of varying width would have told the two apart.
So an amount below 2³⁹ always takes five bytes, about three more than it needs. Padding the record to 16 bytes would cost more, and still leak at each boundary.
What remains is the length of ids, and how many different outsiders and assets a transition has. Operators see the parties of payments anyway, but not who sent direct notes.

## What cannot be had

Earlier releases recorded none of this, so their transitions are still a `gap` without their folder, and are dated by the sender.
Memos, reasons and the ids of consumed notes are not recorded. Nor are messages, which move nothing and would let anyone grow a desk's history.

## Joining the folder to the chain

Rows were first matched by their payer. For a note that a desk passed on, that depends on whom the reader trusts, so one payment was listed twice. They are matched by the signer now.

A folder that had a lost transition was spliced onto the chain: 250 was listed twice, and 40 not at all. A statement now asks whether the chain has the folder's last
transition, which costs nothing if that is the head. If not, it takes the folder's events only up to the first whose hash differs. Comparing every event would also catch a folder
that an earlier release went on using after a loss, but every statement would then read the whole chain.

Asking the chain made a statement wait 5 s in an outage, where it had taken 16 ms. A shorter timeout would cut statements short on a slow line. So it gives up early only when a
majority of the operators turn its connections away, and the folder has something to print. Silent operators still cost the timeout.

## The total

`verify --total` left out money on its way, so 500 that were forged and paid to an offline desk left it equal to the deposits. Now each desk discloses what the root
shows as paid to it and not consumed: what waits in its mailbox, and what its later records show, by the payer's transition and index.

Counting all that each desk ever paid and consumed would be exact, even for a payment that operators have yet to deliver. But earlier releases left no such counts,
so no existing treasury would ever have had a final total.

The money on its way is shown beside the total and not in it, since its recipient may yet turn it down. `--expect` fails on a total that is not final even if the figure
matches, because that is exactly how the forgery looks.
