# Revoking tokens, and watching a network

Both need news to cross up to a thousand nodes, and both must cost nothing while nothing happens. Only
the chosen designs were built. The others below were rejected by argument, and have no numbers.

## Revocations are single signed entries

| option | outcome |
| --- | --- |
| One signed, numbered list for each operator | Two of an operator's nodes can revoke at once, and one with a lost disk starts again from nothing. Either way the newer list drops an entry, and others cannot merge two signed lists. |
| Short-lived tokens | Every holder would need its issuer to be up, which the rest of the design avoids. |
| One signature for each entry | Chosen. Copies merge by union in any order. It costs 81 bytes an entry instead of 16, so a list is capped at 65,536 to fit one notice. |

A node offers new entries to its few gossip peers, and they answer with a digest of each operator's
list. Whole lists move only when digests differ. Once all agree, a node asks one peer a minute.

With 5 operators of 20 nodes, on loopback on a busy 32-core machine, the last of the 100 nodes had taken
a revocation 42, 44 and 30 ms after `token revoke` started.

## Figures are gathered when someone looks

Metering is by the frame and by the reply. A frame with one note and its receipt, the worst case, costs
206 ns (`go test ./internal/node -bench Metering`, AMD EPYC). Everything else is read on request, and
kept for 0.8 s so that viewers share it.

The deepest mailboxes come from a search in short steps. The single running maximum that the mailboxes
keep is only a hint for it: that forgets an idle mailbox at a restart, and loses the runner-up when the
leader drains.

## Idle nodes keep in touch

A node counts a shard as writable if it has lately heard from a majority. Idle replicas had no mail for each other, so after five quiet seconds
`status` said of healthy operators that they reached no majority, and `noterelay_shards_writable` read 0. The tests had always looked just after a write.

| Option | Verdict |
| --- | --- |
| Count a peer that was not asked as present. | Not tried. The first look at a split idle network would report a majority. |
| Probe at each look, and wait for the answers. | Not tried. A report has 300 ms, and dialling a far peer again takes longer. |
| Probe a peer after 2 s without contact. | Chosen. It replaces a probe that only a seat's new holder sent. Sixty idle nodes on one busy machine took 0.76% of a core each, against 0.74% (one run of 30 s each). |

## The page gets a pass, not a key

An operator serves the page's script, so a key pasted into it would be that operator's. The command
signs an expiring pass instead. The node reads the root as the signer, under the protocol's own rules.
A mailbox is named only if its chain is in that root, because anyone can write an account file that
lists another's address.

## A graceful stop cannot end all doubt

The first guess was that answering every admitted write before closing leaves none in doubt. With
16 senders limited to the stopping operator, 3 of 40 runs still had 4 to 8 notes in doubt. A retry can
cross the final close, and its client cannot tell that it was never read. Ending that needs a farewell in
the protocol. It was not added, since a client with other operators settles the doubt there.

What holds is that every admitted note gets its receipt: 40 of 40 runs, against 2 of 3 without the wait.
