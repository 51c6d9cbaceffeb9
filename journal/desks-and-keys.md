# Desks that join, leave and change keys

## The problem

An account was the hash of a fixed list, and a desk was its one key. A trial as the cooperative showed the cost: a 61st desk was refused,
a departed desk could still mint, and a copied key stopped its desk and paid out its balance. Old headers, roots and proofs had to keep their bytes,
and no desk could be made to wait for another. Only the chosen designs were built. The others were weighed on paper, so they have no figures.

## Keys

| option | verdict |
| --- | --- |
| New signing and sealing keys, as first sketched | Every sender would have to look up a desk's present key before sealing, and notes in flight would be for the old one. Wallets in two languages would change. |
| A new partition that inherits the old one | The address changes, and each wallet's record of who owes it points at a dead desk. |
| **Keep the first key for decryption, and replace who may act** | Chosen. No sender changes. The recovery file holds a copy of the first key, so a lost key loses nothing. The price is that a thief can read any ciphertext that leaks. |

The first guess was that the chain alone would order a recovery against a thief. It does not: a thief who keeps writing always takes the next number, and one who
claims the highest counter can never be outranked. So the key's generation is in the claim's top 11 bits, which needed no new field on disk or between nodes.

A claim is never undone. A replica that was cut off before the recovery key was named, and still thinks that it owns the term, would take a thief's highest claim and
spread it. So a high claim on a chain with no known recovery key first reads from a majority. The first scenario for this passed without the rule, since its replica owned no term.

Each transition repeats the custody: 33 bytes before a recovery and 193 after, with two more signature checks. Storing it once would have needed new replicated state, with its own
rollback and catch-up.

## Members

| option | verdict |
| --- | --- |
| Signed changes with no order | Two honest quorums can sign rival changes, and marks need one order of leaves. |
| One desk's chain orders them | Every change would wait for that desk. |
| **A chain with no key, at the account's id** | Chosen. It reuses the chains' consensus, repair and reads. A certificate replaces the signatures, so a roster does not grow with its history. |

| for a desk that leaves | verdict |
| --- | --- |
| "Credit it only up to transition n" | Every desk and two million wallets would have to learn it in time. |
| **Close its chain** | Chosen. It is one more claim, and no stamped output can follow, so no recipient changes. |

Judging readers by the roster that a chain follows was the first plan. A newcomer could then not audit a desk that was offline. So reads ask the account's shard, which
adds a round trip to a majority to each read of a root or of another desk's chain. Writes and fetches do not pay it.

A wallet's claim on a desk that leaves is not moved to another desk. A wallet chooses its desk from its own records, so that needs a new kind of note in both wallets.
Until then the commands refuse to strand money unless told to.

That guard was at first in `account sign` alone. A payment that came between the signature and `apply` was lost with no warning, and `Amend` in Go checked nothing.

| option | verdict |
| --- | --- |
| The signature names the desk's last transition | It misses notes that wait for a desk that has stopped. |
| Operators refuse to close a chain whose mailbox holds notes | The change is in force by then, and they cannot see a balance. |
| **The desk that leaves applies the change** | Chosen. `Amend` looks at its mailbox, balance and debts just before it submits. Operators let a desk that has left close its own chain. |

What reaches the desk after that look is still lost: other desks' payments for about 2 s, and direct notes for good.
