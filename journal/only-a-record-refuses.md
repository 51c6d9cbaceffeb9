# Only a committed record says "refused"

Testers found fourteen ways in which a client said "refused" and the thing then happened. Each place had decided from what it knew itself: a folder, a draft, a missing record, a tab.
Earlier rounds had fixed such cases one by one, and each new feature brought new ones. So there is now one rule. A refusal is read from a committed record that closes the id.
Anything else is in doubt, or turns down only that call (`Result.Settled`).

## A wallet's order in an outage

| option | verdict |
| --- | --- |
| Count every try in the folder, also without `PrivateIDs` | It mends one case of three, and costs every order a sync. |
| Keep the refusal, and never print such an id | A request's ids are derived, so every device has them. |
| Delete it | Chosen. The commands lose nothing, since they know that they drew the id. A Go wallet gets `ErrNotOrdered`, which the guide already told it to heed. |

Refusals that release 0.7 stored cannot just be dropped: their callers may have paid under a new id. Nor can they be believed, since some were false.
So the repeat sends an order that has long expired. That fetches the first verdict, or closes the id.

**`PrivateIDs` stays for a chain's own payments.** The plan was to delete all of it. But there the folder holds the chain's whole record of ids, and the promise that a write without a majority is refused rests on it.
Its one hole was an id that a teller may have paid, so a wallet's payment is not refused in private until the id's record has been read (`MayBeOrder`).

## A cancel of an id that is not known

A cancel knows no terms, so its record must match any. `keyed.AnyTerms` is all ones. Its refusal in a chain is then all zeros, which readers already took for "any terms".

| option, for a wallet | verdict |
| --- | --- |
| A record on the side chain that says "refused" | One write, and no teller. But after a recovery has lost a record and kept its payment, this would call a paid id refused. |
| Bind the id to the default account, and let the teller close its `Ref` | Chosen. The teller stays the only judge, and an id's `Ref` is the same after a loss. |

Such a cancel is refused, and not saved. Whoever mistypes an id must not hear "cancelled" while the real offer is on sale.

## Costs

- A desk's refused step takes a transition, and is in doubt in an outage.
- A cancel of a mistyped id uses that id up, and needs the teller or a commit.
- A Go wallet with `PrivateIDs` gets "in doubt" for an order in an outage, where it got "refused".
