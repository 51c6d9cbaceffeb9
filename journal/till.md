# A till, payout files and controls

A shop could not ask for a payment, tell it from another, or refund it. The options below were weighed by reading. Only the chosen ones were built.

## What marks a request's payment

- **A new slip, or the request inside the memo.** Every purchase at a till would grow by about 160 bytes, and statements would show those in place of words.
- **A record for each request, in the shop's chain.** Asking would take a transition and the shop's one writer, and unpaid requests would pile up.
- **The `Ref`, chosen.** An order has 10 random bytes there already. They now hold the expiry, a count of tries, and a tag of 48 bits under the shop's output key.
  So the payment is an ordinary order, the teller learns no reference, and asking writes nothing. A forger gets one guess at the tag for each real payment.
  One bit tells such a `Ref` from a drawn one, so an ordinary purchase costs the shop no hash. The teller does see that a payment is a request's.

The request fixes the `Ref`, so the teller's rule of one verdict makes two devices pay once, with no record on a side chain. But a refusal closes a `Ref` too, and a
customer who tops up must be able to pay the same link. Hence the count. A device takes the next only after the teller has refused the last.

The tag's key first came from the seed, which a recovery keeps, so a thief could mark any reference paid at its own price. It now comes from the present signer.
A payment of the first key's request goes back. One of a key in between is credited as an ordinary payment.

## Who holds to the expiry

The shop may consume a payment hours later, and a transfer carries no time. So the wallet ends its order's deadline at the expiry, and the teller's clock decides.
At first an altered wallet could give a later deadline, and the shop credited that. The expiry is in the `Ref`, so the teller now holds to it whatever the order says. Another expiry would spoil the shop's tag, and make no sale.
A field for the teller's time would have made every transfer larger.

## The records

A live record for each sale would be rewritten by refunds, and every takeover would have to read them all. So a sale and each running total of its refunds are written once,
and go to the archive's index like a teller's verdicts. A refund reads each earlier total, which is why a sale has at most 100.

An archive took any lasting record of the rules as the sign of a teller's chain, whose gap is never filled. It now asks `money.Ages`.

A writer that crashes rebuilds its open payments from stored events. A flag in memory would be lost there, and the refund would not be counted. So its id and memo mark it.

## Payout files

A row's id cannot come from its line or from a hash of the file, since sorting changes both. Nor from its amount: a corrected row would pay again. So it is the run's name with the
payee and the asset, or a column. A spreadsheet saves `007` as `7` and `march-1` as a date, so such ids are refused before they first pay. `1250.00` is refused too: it could mean 125,000 cents.

A file that gained a column of ids under the same run at first paid every row again. So a run now records on a side chain which way it names its rows, just before it first pays.

A refusal closes an id, so the balance and the limits are checked for all unpaid rows first. The desk takes the whole file in one call, since a request for each row would cost more than its payment.

The first version stopped at any row in doubt. With memos, on four shared cores, 12,462 of 250,000 rows were left when some had waited too long in the writer's own queue. Now it halves that queue and goes on.

Each figure is one run, on four cores of a machine whose load was about 70, with a new wallet in every row. So trust the CPU time more than the wall time.

| rows | memos | on the same cores | wall | the desk's CPU |
| --- | --- | --- | --- | --- |
| 250,000 | no | five operators, eight tellers | 19 s | 19 s |
| 1,000,000 | no | one operator, tellers stopped | 34 s | 73 s |
| the same again, all paid | no | the same | 8 s | 13 s |
| 1,000,000, through the API | yes | the same | 109 s; 133 s beside a build | 191 s |

So a million rows with memos missed the minute here. A memo costs about 120 µs more, since it is signed and sealed to its own wallet. That work is spread over all cores, and was not timed on a larger machine.

## Controls

- **In the account's own record,** and not beside it. So an ordinary order reads and writes no more than before.
- **Set by a note,** since a command that wrote the teller's chain would fence it, and a port would reach only one host. A slip has no countersignature, so its signer could be a replaced key.
  A tag under the present signer's seed shuts that out.
- **By version, and not by time.** Notes come in any order, and a thaw that waited must not undo a later freeze. The price is that the command first reads the chain since its last archive.
- **A desk's limits are a rule of money,** and not a counter in the API. A counter would forget the day at a restart, and count repeats.

## Limits

- Only a desk asks, and only a wallet's account pays.
- A desk that leaves does not hand its sales to its heir, which can pay back only by an ordinary payment.
- A refund that comes back still counts.
- A link opens one operator's page. A wallet that lives at another's pastes it under **To**.
- A file that is run again under another `--id` pays again. Months' names are known in seven languages. A paid row whose memo a spreadsheet has changed stops the file until it is restored or deleted.
- Limits count what was paid while they were set, and not what came back. A desk's do not bind whoever has its key, nor the settling of an earlier release's unproved return.
