# Moving the old money to the tellers

**Problem.** Four releases left wallets' money as debts in desks' chains, with notes on their way. Desks upgrade days apart, and wallets act meanwhile.
[The rules](tellers.md) were written, but one fact had no source, one case was open, and no writer used them.

## Who joined before there were tellers

A desk that joined under an old release credits old payments itself, so a debt to it is void. One that joins later must get the debt instead. Every member must agree on which it is, for ever.

| option | verdict |
| --- | --- |
| Whether the roster that it joined under had tellers. Its first header's marks show that. | A key can join under a stale roster after its debt was swept, and would have the money twice. |
| A tag in its first change, which members may then read | Members may read no change today, and a desk that has left could not disclose at an old root. |
| A tag that every transition repeats | Operators would have to enforce it, or a thief could flip it. |
| A tag in its first change, which `AskStanding` reports when asked | Chosen. It needs no key, and costs a read of one page for each desk that a writer asks about. |

Old programs are refused, so no untagged join can follow the upgrade. The exception is one that was in doubt then, which [a later rule](losses.md) covers.

## A debt to a bank

No record says whether the bank has settled it outside. To call it paid out drops what the bank never collected, and to sweep it or pay it anew can pay twice. So it goes to suspense.
I took this for a corner. It is the common case: the second release recorded every payout as a debt, so its fixture ends with 490 in the shop's suspense, of which the bank had collected 400.
A disclosure now counts such a debt until it is swept. So it needs no old roster, which ended a known issue of desks that have left.

## Other choices

| Question | Turned down | Chosen |
| --- | --- | --- |
| When a desk sweeps | At its claim. Purchases that wait in its mailbox would then all go back. | After its mailbox was empty, and from then on in the transition that makes a debt. |
| Who says that it has swept | Every desk, which costs each new treasury a note for each desk and teller. | One that was converted or has inherited. |
| What a wallet shows meanwhile | Nothing, since the conversion deletes its shares. Its money would vanish for days. | A record of dues, until an advice strikes them. |
| A late return of a wallet | Suspense, as planned. But the money has a place: it is at the teller. | It moves nothing, unless old records show a payment with no debt. |
| A leaver's balance | In the estate, as the simulator has it. Neither desk's statement would show the amounts. | Payments, as before. The estate takes the rest. |
| An empty desk that leaves | An heir only if it has payouts. A colleague no longer keeps what it cannot send back, so that would go to suspense. | It always names one. |
| A wallet's return that only a lost folder proves | Let it wait for that folder, as before. | It is consumed. A treasury's money does not depend on it any more. |

## What the tests found

- A desk that joined under an old release could spend its void debt by an old note to pass on. The economy's desks never send one.
- A return for a desk that had left always waited for a question, so later notes overtook it. With the leaver's key in the register it now asks nothing.
- A wallet of the first release showed its money twice from the carry-over until it collected the message: 1,550 for 800.
- A carry-over's message took a payment that the wallet had never collected out of its own balance: 456 for 463 in the first stored network. The message now names the part that the tally
  found uncollected. That misses a payment which this release collects before the tally. The wallet cannot count those itself, since a payment does not say which release made it.
- `fate` did not know the slips that bring an old payment back, so the upgrade under load from the first release found four balances that their payments' fates did not explain. A desk now also tells a wallet when what it passed on comes back.
- I had an heir inherit the owners of payments out of suspense. Seed 46 showed the leaver itself taking such a bounce after it had handed those over, so I took that out. The heir still keeps such money as its own.

## Speed

One desk, two tellers and five nodes shared one process and four shared cores. Each time is of one run, until the tellers had it all.
The register looked through all its unstored edits for each key that it listed, which was 70% of the CPU. It now does that once for a listing.

| debts | transitions | at first | now |
| --- | --- | --- | --- |
| 30,000 | 6 | 3.4 s | 0.8 s |
| 300,000 | 51 | 46.6 s | 8.7 s |

## Limits

- A teller says that an heir has swept even while debts that it inherited later are on their way. A wallet then shows too little for that moment.
