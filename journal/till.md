# A till

A shop could not ask for a payment, tell it from another, or refund it. The options below were weighed by reading. Only the chosen ones were built.

## What marks a request's payment

- **A new slip, or the request inside the memo.** Every purchase at a till would grow by about 160 bytes, and statements would show those in place of words.
- **A record for each request, in the shop's chain.** Asking would take a transition and the shop's one writer, and unpaid requests would pile up.
- **The `Ref`, chosen.** An order has 10 random bytes there already. They now hold the expiry, a count of tries, and a tag of 48 bits under the shop's output key.
  So the payment is an ordinary order, the teller learns no reference, and asking writes nothing. A forger gets one guess at the tag for each real payment.
  One bit tells such a `Ref` from a drawn one, so an ordinary purchase costs the shop no hash. The teller does see that a payment is a request's.

The request fixes the `Ref`, so the teller's rule of one verdict makes two devices pay once, with no record on a side chain. But a refusal closes a `Ref` too, and a
customer who tops up must be able to pay the same link. Hence the count. A device takes the next only after the teller has refused the last.

## Who holds to the expiry

The shop may consume a payment hours later, and a transfer carries no time. So the wallet ends its order's deadline at the expiry, and the teller's clock decides.
An altered wallet can pay late, and the shop then credits that. A field for the teller's time would have made every transfer larger.

## The records

A live record for each sale would be rewritten by refunds, and every takeover would have to read them all. So a sale and each running total of its refunds are written once,
and go to the archive's index like a teller's verdicts. A refund reads each earlier total, which is why a sale has at most 100.

An archive took any lasting record of the rules as the sign of a teller's chain, whose gap is never filled. It now asks `money.Ages`.

A writer that crashes rebuilds its open payments from stored events. A flag in memory would be lost there, and the refund would not be counted. So its id and memo mark it.

## Limits

- Only a desk asks, and only a wallet's account pays.
- A desk that leaves does not hand its sales to its heir, which can pay back only by an ordinary payment.
- A refund that comes back still counts.
- A link opens one operator's page. A wallet that lives at another's pastes it under **To**.
