# Money that a wallet can spend at any desk

**Problem.** Only a wallet writes its balance, and operators cannot read it. So a desk either credited no wallet, or let every wallet mint.

| option | verdict |
| --- | --- |
| A home desk for each wallet, by a hash of its address | One note for any payment. But every payment to a wallet needs a second note to its home, which slows the main job. |
| The recipient asks the desk that paid | One desk waits for another. |
| One note that visits each owing desk in turn | It arrives whole. But a failure must unwind through every desk, and each must take the others' word for the wallet's order. |
| The desk that paid keeps the debt, and passes payments on. Several desks mean several parts. | Chosen. |

Only the last was built. A payment that the desks do not cover is not split into a good part and a bad one: it goes as one plain note, and is credited or returned whole.
A plain note never draws on a debt, or the wallet's own record of it would drift.

**A wrong guess.** I took that record for exact. It is not, for a payment that the earlier release made and this one collects: the desk has no debt for it.
Such a wallet would send every payment to that desk, and get it back. So a desk's refusal now says what it owes, and the wallet believes that.
Debts are not imported from old events, since a desk that credited anyone may have honoured them already.

## Measured

One run each of 10 s, with nodes of 2 cores, on a 32-core machine whose load average from other work was 37 to 69. Latencies mean little.

| `peak.json`, 40,000/s | saved/s | node CPU, µs a note | client CPU | largest disk, MiB | transitions |
| --- | --- | --- | --- | --- | --- |
| before 87adb38 | 39,428 | 173 | 239 | 863 | 13,584 |
| at 87adb38, with returns and debts | 39,874 | 181 | 246 | 868 | 25,029 |

In a profile of the load process, keeping debts took 0.8% of its CPU, and tags 0.1%. Five earlier runs had a lower priority: the two before the change saved 39,000/s,
and the three after it 22,000 to 24,000. That looked like a fault of the change. But in the one that was profiled, nodes got 0.8 of their 2 cores, and the load process sent 2 s late.

| `retail.json` | saved/s | ack p99, ms | settle p99 | node CPU, µs a payment |
| --- | --- | --- | --- | --- |
| 2,000/s | 1,998 | 50 | 500 | 2,833 |
| 4,000/s | 3,993 | 107 | 676 | 1,741 |
| 5,000/s, at the lower priority | 4,045 | 5,516 | 9,136 | 1,334 |

A wallet's payment is a transition of its own, which costs operators about ten times a direct note. That, and not the debt, sets the rate.
A direct note that draws on a debt would cost less, but the wallet's balance would then not show what it has spent.

A standby with only the key took over the debts to a million wallets, in 981 transitions, in 1.7 s on 24 cores:
`go test ./client -run OwesEvery -v -wallets 1000000`.

## Whose money to pay with

**Problem.** A wallet that A owed 1,000 and B 60 paid a shop of A through B three times, since it took the smallest share that covered 50.
And a wallet that credited anyone recorded no share at all, although the desk had recorded its debt.

Shares are now grouped by treasury. Operators say whose desk a payee is, and a wallet asks only if it has a choice. Whom a wallet trusts is in its own file, so that
can only be learned, from a return. A refusal only moves a treasury to the end of the order, since the payee may change its mind.

## Balances from the first release

**Problem.** No desk had a debt for them. The first advice was to list the wallet, and one that held 1,000 then deposited 5,000,000.

| option | verdict |
| --- | --- |
| Each desk imports its own old events as it starts | No step to take, but a wallet that spent the money at another desk spends it twice. |
| Believe the wallet's old balance | The wallet wrote that itself. |
| Net all desks' old events, and record each share under an idempotency key | Chosen. Two commands for each desk, and none for a wallet. |

**A wrong guess.** I also let a plain payment draw on a debt, so that a wallet need not be told. The random economy then lost 55 of 3,447.
By my reading, a wallet paid with a listed sender's money, which used up the debt for a note that it had not collected. It then
returned that note, and the desk held that it was spent. The rule came out, the run passed, and the desk sends a message instead.

## Where a payment is

`fate` said "consumed" once the desk on the way had taken a payment. It now says "arrived", and looks for a return in the mailbox and the chain.
It cannot say when the payee takes the note, since the wallet does not know that note's id. The desk could send the id, but that adds a note to
every retail payment, and a transition to collect it. That was not built.
