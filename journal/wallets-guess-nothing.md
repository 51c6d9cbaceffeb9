# A wallet guesses nothing

## The problem

A wallet can have money in an account in each treasury, and in its own balance. Each of those pays an id once, and knows nothing of the others.
The wallet chose among them by their balances. Balances move, so the choice was not repeatable, and four faults followed:

- A repeat whose record a recovery had lost could choose another source, and pay twice. A search of the history made up for that, for a week.
- A network file that lacked a treasury closed ids as overdrafts. About 300 lines guessed at hidden treasuries from advices, which `receive` consumes.
- `fate`, statements and repeats went by advices, which can outlast the payments that they tell of.
- A wallet with no advice left asked its teller only within that same week.

## The rules

**The caller names the source.** The default is the network file's first treasury with tellers, or else the key's own balance. An id's record wins over both.
Each balance and each refusal names its treasury, and the wallet says nothing about any other.

**Whatever is dated before the last recovery is flagged,** for good, and the fate of such an order is unknown. A verdict records its time, and a repeat's advice
carries that. Otherwise a repeat would give a lost payment a fresh date. A view from before the recovery, or none, asks the teller.

## What was weighed

| Option | Verdict |
| --- | --- |
| Keep choosing by balances, and search for ever | Every new id would read the whole history after any recovery, and still be in doubt with two gaps. |
| Choose the payee's treasury if it is a desk | A key becomes a desk, a bank or neither, so that choice is no more repeatable than a balance. |
| Pay such a payee from the default all the same | Tried. That teller credits another treasury's bank as a wallet, so a cash-out was `saved`, and reached no bank. A new id with no source named is now rejected, and stays free. |
| Reject a repeat that names another source than its record | Whoever hears that a paid id is bad input may pay under another. The record wins in silence, and the result names its treasury. |
| A repeat from before a recovery is in doubt | No repeat could ever settle it, so every program that repeats until it has an outcome would loop, for each id ever used. It is `saved`, which says that the teller has paid, and flagged. `Find` and `fate` have only the wallet's advices to go by, and say in doubt. |
| Flag five minutes past the mark, for a fast teller | Tellers date by the network's clock now, and a flag lasts for good. The margin is gone. |
| Drop `unlisted` altogether | It stays for two facts that need no guess: the file trusts a treasury and lists no tellers, or another device has recorded a view there. |
| Let a file with no tellers close an id against the own balance | The default changes when the new file comes. So such an id is rejected, and stays free, unless the caller has named the own balance. |

## What it costs, and what stays

A user with several sources must name one.

### A lost record, and another source

If a recovery loses an id's record, and the repeat names another source than the first try did, it pays twice. Two network files with different first treasuries
count as that. So does an id that an earlier release paid from what is now not the default.

No rule ends this. Take two pasts. In one the id was paid from treasury A, and the recovery lost its record and its advice. In the other the id is new.
They differ only in A's teller's chain, which only that teller can open. A device whose file lacks A cannot name that teller, so it sees the same in both.
It must pay in the second past, or no named id could be paid after a recovery. So it pays in the first.

Asking each listed teller first would leave that case, and stop a wallet's named ids whenever any treasury's teller is down, for good.
Searching the wallet's history would leave it too, and is the stall that these rules removed. An id from `NewID`, or one that `pay` draws, has no such risk: it names its source.

### A wrong file's default closes an id

A device whose file lacks the treasury with the money orders from its default, and that teller refuses the id for good.

No rule ends this either. Once the other treasury's advices are consumed, the device sees just what it would see if the wallet had no other money.
So a rule must treat every overdraft of the default alike. It can leave them all open, but then `refused` is not final: a user who was refused pays under a new id,
and a retry of the first, from the right file, pays again. Or it can reject them all before ordering. That costs each payment a read of its balance, and
still closes the id if the balance falls meanwhile, or the teller cannot confirm it. A closed id loses no money, and its refusal names the treasury.

### A verdict with no time

An earlier release recorded no time for a verdict. If a recovery lost its advice, the history dated it by its repeat, and `fate` said `arrived` of a note that was lost.
Such a verdict is older than any recovery that its teller has since answered for. So the teller dates it just before that one, and both clients flag it with no rule of their own.
Leaving it undated in the clients was weighed: a repeat can reach the chain before the first advice, and would then take a true date from its row.
