# A bank is a service

**Problem.** A bank had `send` and `receive`. It could not deposit to a wallet, say that a payout was paid, give one back, or compare its day with the books.

It is now a desk's server on a lone chain. Its three writes go through the queue of payments, so ids, repeats, standbys and events are the ones that desks have.
A settlement or a return takes its id from the payout's note.

## Where the design changed

| the design said | what was wrong | now |
| --- | --- | --- |
| A deposit's id pays once, because it is an output. | Only while the bank's chain lasts. A recovery can lose the transition and keep the note, and no balance shows that, since a deposit debits nothing. | The recipient keeps a verdict under the `Ref`. Reconciling needs no rule for deposits, and each costs one lasting record. |
| The home credits only an open account. | A wallet's account opens at its first order or inquiry, and a new wallet with no money sends neither. Its first deposit would be declined. | The home also opens the account of a key that has left a sign of use. That is the test that makes any other credit final. |
| The limit is the bank's `Controls` at that teller. | Staff keys set those, and they also bound the bank's own orders. A limited wallet that became a bank would get an allowance from its staff. | An `Allowance` has a slip, a tag and a record of its own. |
| One that is not credited gets a `Declined`. | The payee knows the `Ref`. It could send one itself, and be refunded by the bank too. | The bank records each deposit's mailbox, and believes only that, once. |
| Match by payer and `Ref`. | A teller's chain named neither for a payout, and the bank's chain lacked the note's id, which its file uses. | A payout to a bank records its `Ref`, 16 bytes that no other payment has. Rows that share a `Ref` are paired by amount. The note's id comes from the payout's record. |

A return whose transition a recovery has lost is simply sent again. Its payer already drops a repeat that spans a recovery.

The simulator found one fault in the first version. The settlement of a teller's payout from suspense made an account for the teller itself.

## Times

`go test ./client -run ABanksCalls -v -bank-history N`, with five nodes in the test's process, on a shared machine. Each figure is the median of 21 calls, or of 3 for the last two.

| after so many deposits, and as many payouts | 100 | 30,000 |
| --- | --- | --- |
| a deposit | 20 ms | 21 ms |
| its repeat | 25 ms | 17 ms |
| a settlement | 6 ms | 8 ms |
| a return | 12 ms | 12 ms |
| a takeover from the key alone, with its first return | 55 ms | 379 ms |
| reading the whole chain, as `match` does with no `--from` | 22 ms | 400 ms |

The larger history was built at about 700 deposits and 700 payouts a second. Each deposit asks where its payee is, and reserves its id on a side chain.
A takeover grows until the first archive, at 64 MiB of chain. No run reached that, so only a test with a forced archive covers it.

## What it costs elsewhere

An ordinary payment has the same bytes. A lone key that takes payouts with `receive` records each, in about 170 bytes, so its snapshots end sooner.

`match` reads the chain from an hour before its period, and from a week before only if some row is not found.
