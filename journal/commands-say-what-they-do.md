# Commands that did less, or more, than they were asked

**Problem.** Trials of the sixth release as a user found commands that ended with status 0, or with a confident reason, after doing something else than was asked.
Each was shown on real processes. Only the chosen cures were built, unless a section says otherwise.

## A bank's payouts

A payout's memo is the only place for the customer's account number, and only the bank's state folder had it. Nodes can keep any chain's notes, so the question was how a lone key learns that it should ask.

| option | verdict |
| --- | --- |
| Every lone key asks | Two million wallets would have their advices written twice, and would stop after 128 MiB. |
| A mark in the key file | The banks that exist have none. |
| Ask the operators whether the key is a bank | Every wallet's `receive` would wait for the roster's shard. It also misses listed senders, which get payouts too. |
| Ask from the first payout on | Chosen. Only a bank or a listed sender credits a treasury's transfer, since a wallet gets advices. It costs no read. |

The library asks only with `KeepPayouts`, as for a desk. A program that never sets a bookmark would otherwise stop one day.

The first build kept the notes, and passed the trial. A test that compared both machines' events then showed a forged note as **credited** on the second: only desks listed
their uncredited notes in the change. Now every transition that has notes kept lists them. The TypeScript writer does too, and repeats the request, or one visit of the page would have let go of everything.

A bank's payment from its own balance is refused by both libraries. At first only the command turned it down, which left their callers with a saved payment that its payee sends back.
The question goes out beside the one about the payee, so it adds a read for each listed treasury and no round trip, and orders and desks ask nothing.
Asking only on a chain that keeps payouts would be free for other keys, but would miss a bank that never set `KeepPayouts`. With no tellers in the network file there is nobody to ask, and the payee returns the money.

## A flag that is given twice

Doing both would need a meaning for each pair of flags, as for two `--to` and one `--amount`. Refusing every repeat broke scripts that pass `--timeout` or `--state` to all commands, and let a caller override them.
So the six flags that only say how a command runs keep that, and any other takes one value. The check parses the arguments once more, since wrapping each flag's value would change the defaults that `--help` prints.

## Payout files

- **A file that was cut.** Refusing a last line with no line end would refuse what some spreadsheets save, and would miss a cut between rows. Only a total from elsewhere shows both.
- **An unknown column.** Guessing at near names would pass over `reference`, which its author meant as the id. Any unknown name is an error, and `#` keeps a column of people's names.
- **An interrupt.** A smaller window would slow every payout. Instead the rows that are only queued are withdrawn. Of 15,000 rows, an early interrupt left 607 paid in one run, where the trial had seen over 10,000.

## Repeats

One read at a time served all the repeats that waited, with the deadline of the oldest. Ending only the oldest, and reading again, would give each read the little time that the next repeat has left, so a steady stream could starve them all.
Now a read that is slow does not hold up the next. Each has the client's whole timeout, and so its own account of the outage.

A refusal's kind is stored beside its words in the state folder. In the chain a refusal is a payout with no note, so the kind is the last byte of that empty id, and a standby gives the same code.
A further field would have changed every payout's encoding, and those in snapshots. A record in the register would have cost each refusal its key a second time.
