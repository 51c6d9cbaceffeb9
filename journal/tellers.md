# Tellers: the rules, and what attacked them

**Problem.** A wallet's payment waits for the desk that owes it the money, and desks are offline for hours. With the payroll desk stopped, 6,380 purchases said "saved" and reached no shop.
Each also costs the nodes 880 µs, as a transition of a balance that nobody believes. So wallets' money moves to always-on tellers. [docs/internals/tellers.md](../docs/internals/tellers.md) has the rules.

In the rules alone, an order takes 9 to 11 µs of the serial draft and 109 bytes of change, with 250,000 accounts in memory. [Running them](teller-hosts.md) has a page of its own.

Closing the books is not begun. Each member's flows follow from the slips that it sends and consumes, so running totals need no new rule. A transfer that is turned down counts both ways, and a bounce against its payer's total.

## What changed from the plan, and why

**No record of a payment between members.** Today a payer keeps a tag for each output for ever, to check its return. At 15,000 orders a second that is 10 GB a day.
But a member can pay what it lacks anyway, so its return needs no proof. Only banks and listed senders are still paid directly, and a sum for each payer and payee bounds what they return.
The price is that a bank can return one payout twice if it was paid twice, which gains it nothing.

| option for an outsider's return | verdict |
| --- | --- |
| Tags, as today | Unbounded at a teller. An heir cannot check them, so it needs the sums too. |
| A MAC in the transfer, which the return repeats | No record, but the thief of a desk's key could forge returns for ever after its recovery. |
| One sum for each bank | A bank's stolen key could move all that a teller ever paid it into one wallet. |
| A sum for each payer and payee | Chosen. For a desk it is the record that it already keeps. |

**A return names its treasury.** Once members believe each other, a stranger can pay a desk forged money, close, and name another desk as its heir. The first desk would send the bounced return on, under its own stamp.

**A new id needs no search, and no shared clock.** I first meant to compare the id's time with the archive's. One wallet with a clock in the year 3000 would then have made everybody search.
Each account keeps the latest time among its own ids instead. A named id gets such a `Ref` from its record on the side chain, so a teller knows only one kind.

**"A debt to a key that has joined is void" loses money.** A key that joins after the upgrade no longer credits its old payments, and a desk that has not yet swept would void the debt.
So a debt is void only if its key joined under a release without tellers. [The sweep](sweep.md) has the source of that fact.

**A desk turns down its own treasury's advices too.** A payer with a stale roster pays a new desk as a wallet. Passing that credit on to the desk was the other choice, but a transfer would then need a second sender for its return.

**A bank may have an account,** from payers that had not heard that it is one. It can only have that paid out to itself. A swept debt to a bank becomes a payout, under a key that still covers the old payment's return.

**Money with no place goes to suspense.** Today's desk leaves it in the mailbox until it has room, and a teller cannot. This is not the conversion's suspense list, whose entries are unproved claims: these sums are in the total.

**A step is tried and taken back.** Rules do not check for room, or stop at a missing fact: the draft undoes the step. So no rule can half book a note, and the oracle checks that too.

## What the attacks found

I thought out the changes above before any run. The runs and the tests of limits found three more faults, and [slips.md](slips.md) has two of the format.

- A bank turned down a payout that a desk had passed on for a wallet before the upgrade. The sum was under the desk's name and the return named the wallet, so it was dropped (seed 99).
- My first mend tried the wallet's sum and then the desk's. An old return drew on the sum that a new one needed, and that one was dropped (seed 3,225).
  A desk now has one sum. Since only the bank then says whose money it was, that goes to suspense unless old tags prove it.
- A standby saw a commit from just before an outage, took it for a sign of life, and took over from a healthy host that was pausing between tries.

The rules as they stand passed 20,000 seeds on the model, and 60 on real replicas shortly before their last small change. The other failures were the oracle's own, or its cast's. Three deliberate breaks passed at first, so the random runs were too weak there. A forger now returns real payouts again, which catches two. The third, a teller that counts no sweeps, has a test of its own.

The economy leaves out pipelines of several transitions, real quotas (a mailbox is full when it says so), the replacing of a key (a recovery is only its junk records), and the side chain that binds a named id.
Its desks leave by the client's steps, but with no farewell.

## Limits that remain

- A key with one cent can have refusals recorded at its token's rate. Only tokens bound that.
- A slip has no countersignature, so a desk whose key was replaced cannot order from an account that it had before it joined.
- An heir cannot recall its leaver's payments. A desk that is abandoned before it sweeps takes its debts with it.
- [A model's review](tellers-review.md) has since mended ten faults, and lists those that it left.
