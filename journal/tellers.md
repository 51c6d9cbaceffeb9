# Tellers: the rules, what attacked them, and the wiring that is left

**Problem.** A wallet's payment waits for the desk that owes it the money, and desks are offline for hours. With the payroll desk stopped, 6,380 purchases said "saved" and reached no shop.
Each also costs the nodes 880 µs, as a transition of a balance that nobody believes. So wallets' money moves to always-on tellers. [docs/tellers.md](../docs/tellers.md) has the rules.

## State

Nothing below moves money for any command, library or page. Half a model would be worse than either whole one, since both clients use the same keys.

| part | where | state |
| --- | --- | --- |
| Slips, their sealing, enclosures, drawn ids | `internal/format/{slip,seal}`, `keyed/source.go` | Done, with vectors and fuzzers. See [slips.md](slips.md). |
| The rules, for tellers, desks and lone keys, with the sweep | `internal/money` | Done. An order takes 9 to 11 µs of the serial draft and 109 bytes of change, with 250,000 accounts in memory. |
| The random economy and its oracle | `internal/sim/economy`, `breaks/money_test.go` | Done. |
| Tellers in rosters, account files, network files and `/network.json` | `format/tellers.go`, `internal/files` | Nodes enforce them. No command adds them. |
| Hosts and standbys | `internal/teller`, `clientcore/standby` | Done, around today's `client.Writer`. Under 4,000 notes a second, four takeovers left gaps of 1.4 to 1.7 s between commits (`BenchmarkTakeover`, with five nodes in the process, on four shared cores). A teller's 250,000 accounts were not in that register. |
| TypeScript | `ts/src/slips` | Codecs, sealing, ids and a lone key's bookings pass the vectors. `Choose` and `Convert` are not ported. The bundle imports none of it. |
| Closing the books | | Not begun. Each member's flows follow from the slips that it sends and consumes, so running totals need no new rule. A transfer that is turned down counts both ways, and a bounce against its payer's total. |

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
So a debt is void only if its key joined under a release without tellers. That fact has no source yet: see the first track below.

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

## The wiring

Track 1 is the longest, and the others need only its names. So it lands those first: `Payment`'s route, `Incoming`'s new fields, and `Client.Order`. Until the last step,
the new path runs only for a treasury that has tellers, which no released one has. Then the old one is deleted, and a treasury without tellers pays no wallet.

| track | its files | work |
| --- | --- | --- |
| 1. The writer | `client/{draft*,build,sign,receive,intake,returns,bounces,standin,precedence,movements,note,event}.go`, `format/movement` | Replace `draft` with `money.Draft`, and `unseal` and `interpret` with `money.Open`. Answer each `Need` off the loop, and offer its note again, in place of `postponeFor`. Seal with `seal.Bundles`, and go on stating the salt's tag, without which operators pass no bounce to an heir. Postpone a payment by its output's mailbox. Derive a desk's `Ref` from its seed and the id. Open enclosures before `Accept`. Add movements for orders and advices. |
| 2. The teller | `client/{duties,keep,archive,skip,snapshot,prefetch}.go`, `client/internal/archive`, `internal/teller`, a new `cli/teller.go` | `teller run`, with health, metrics and alerts. A teller's writer has no `pollEvery` or `consumeEvery`, keeps no notes or events, and commits every `standby.Beat` while notes wait: without that, one note that waits for a fact makes the hosts take turns. Add `money.Lasting` to the archive. Prefetch accounts. Pace `Facts.Strangers`. Ask `KeyReplaced` about an order from a key in the roster, and set its `Refusal`: otherwise a desk's thief can spend that key's account. |
| 3. The wallet in Go | a new `client/orders.go`, `client/{pay,reserve,id,balance,fate,trace,mailbox}.go`, `cli/{pay,balance,fate,receive}.go`, a new `cli/recall.go` | Bind the source, enclose, send, and wait for an advice that `Answers`. Each try is a fresh note. "Refused" comes only from a verdict. Show a `View` from a draft that is never committed. Inquire while it is not open, or is stale. Clear about 16 advices at once. The nodes must admit the wait with the order. |
| 4. TypeScript and the page | `ts/src`, `ts/example` | The same, on `ts/src/slips`. Take `tellers` from `/network.json` only where `trusted_accounts` is believed. Delete `backing`, `choose` and `departures`. |
| 5. Set-up | `cli/{account,amend,network,dev,demo,total}.go`, `cli/demo`, `internal/devnet`, `files/account.go` | A teller's card, `found`, `propose`, `network trust`, `dev up` and the demo. Each teller needs a recovery key. `majorityOf` and the lists of desks must use `Account.Desks`. |
| 6. Upgrade and leaving | `client/{convert,suspense,handover,leave,bequest,removal,heirs,owed}.go`, `client/internal/upgrade`, `wire/version.go` | Raise the client version and the ledger version again if this one has been released: its clients discard a slip, and the money in it. Give `Elder` a source that every member can read, such as a public tag in a new desk's first transition. Sweep after an empty mailbox, and whenever a debt appears. Convert wallets, and held returns under `"h"`. Set `Note.Tagged`, and open old bounces. The conversion's judge must see an earlier return before `Book` calls it unpaid. Hand over with `Estate`, and the conversion's entries with the old note. One command settles both kinds of suspense. |
| 7. Proof | `internal/bench`, `workloads`, `promisecheck`, `e2e`, the manual | The benchmark's tellers and checker, the four releases with desks that upgrade days apart, and an attack by someone who wrote none of it. Then `docs/tellers.md` becomes `docs/money.md`. |
