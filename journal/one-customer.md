# What one customer, or one outage, could do to a desk

The nodes lost nothing in any of these. Each was found by a script against real processes, and each now has a test.
Only the chosen options were built. The others were turned down on paper.

## Junk pushed out an unhandled order

One order and then 1,060 MiB that could not be opened: the desk reported 2.5 MiB kept, and its standby had a gap. The desk weighed memos, which
junk lacks, so the operators' own limit deleted first.

| option | verdict |
| --- | --- |
| Weigh the true bytes, and no more | The count is then right, but the order is still gone. Needed, and not enough. |
| Stop consuming at the limit | Loses nothing, but a stranger could then stop the desk, as would software that sets no bookmark. |
| A flag for a whole transition | With orders trickling in, nearly every transition has one. The desk would have to sort its notes. |
| A bit for each note, in the public part | Chosen. Operators drop the runs that hold only junk, and a second hash lets the standby check the rest. |

A public field holds 256 bytes, so a desk that keeps notes now consumes at most 2,048 in a transition. Old operators skip the new tags and keep everything.
Transitions with nothing kept had also counted toward the limit, so a trickle of junk, or the desk's own payments, evicted orders too. They no longer do.

A takeover still reads every transition since the oldest kept note, so one order that is never handled makes it longer.

What is left: a readable direct note may be an order, and keys are free. So 128 MiB of those still push out the oldest, with warnings and a count.

## Forged payments held up a desk's wallets

A forger with a default token made 94,000 payments in 20 s through five nodes. Each return took one of the desk's 1,000 units a second at one node,
and a wallet's payment had not arrived 47 s later.

| option | verdict |
| --- | --- |
| Nodes charge nothing for an output if a note is consumed with it | One line. But a forger that consumes its returns then pays for free too. |
| Leave suspect notes in the mailbox | They cannot be told apart unopened, and every restart would read them again. |
| A pace for each payer | Keys are free. |
| One pace for all returns, with the rest held in the register | Chosen. Holding existed for full mailboxes, and is charged by bytes. |

After 85,000 forged payments in 20 s, the wallet's payment arrived in 1 s, and the desk's own slowest took 0.4 s.

What is left: a forger with thousands of keys delays other people's returns, since payers take turns by key. A command that runs once sends one burst, and leaves the rest for the next.

## Full mailboxes stopped all payments

65 full mailboxes with 256 returns each reached the limit of 16,384 undelivered transitions. A lower limit for each mailbox would only ask for more mailboxes.
So transitions that wait for room now count only against payments to mailboxes that are known to be full. Only the replica that tried a delivery knew that,
so the others now infer it from its report, or the desk would have stopped again at its next change of operator.

## A desk committed nothing for minutes after an outage

A transition that no operator holds is dropped when one of its payments runs out of time, so that the payment can be refused. After an outage, deadlines fall
every 2 ms, and one always passed while the next transition was being signed. Sending now comes before expiry. Leaving nearly expired payments out would have needed a guess at how long signing takes.

## Slow or dead lines

- **A standby timed out on 95 MiB at 100 Mbit/s.** Reporting progress for each page would fail again on a line where one page takes 5 s. A catch-up now counts as progress for as long as its reads go on.
- **Dead links stalled a payment for 18 s, with two operators down.** A client with many sockets dials once a second, and the two that were down took those turns. A dial that no node answers now gives its turn back. The slowest of five cuts took 0.4 s.
- **A name's first address was off.** Go's dialer gave it half of the ten seconds. Addresses are now raced, 250 ms apart.

## "Refused" for an id that was paid

A job ran again from an empty folder with an expired token, and was told to use a new id. An outage gave the same answer. Remembering whether the folder is new
would not help a restored one. So an id that the process did not draw is in doubt until the operators have answered for it. The price is that in an outage only a write with no id, or a fresh one, is refused.
