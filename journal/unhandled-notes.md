# Keeping consumed notes until they are handled

**Problem.** A desk consumes notes as they arrive, and operators deleted them at the commit. Three orders were sent while the
desk's software was away, and its machine was lost. The senders read "consumed", the standby's balance was right, and the orders were a `gap`.

Only the chosen design was built (`74ae62b`, `a31a031`). The others were turned down on paper.

## How the desk says it

| option | verdict |
| --- | --- |
| Consume only what the software has handled | Deposits would wait for the software, and software that never says so would stop. |
| Copy the notes into the encrypted change | Transitions are kept for good, and a change holds 1 MiB. |
| A field in the header | It changes every hash, and stored chains and proofs. |
| A call of its own | A second replicated state, with its own fencing and catch-up. |
| A public part at the front of the change | Chosen. It is signed, ordered and fenced with the transition, and its absence means what it always did. |

## What operators keep

The first plan left kept runs in the mailbox, behind a mark for fetches. But runs arrive in another order at each replica, so
no one mark separates kept from waiting, and the quota would count them. Setting them aside costs a second write, and leaves fetches as they were.

A wiped replica must know which runs to keep, and the spent pages do not say which transition consumed an id. Keeping every
consumed run for a while would let anyone push out real orders by sending a consumed note again. Keeping one copy of each id is unsafe:
two replicas may choose different lanes' copies, and a third then gets a gap from each. So the transition's sources are stored, and name the runs exactly.

The writer enforces the limit of 128 MiB, so that it can warn and all replicas agree. The operators' 1 GiB is only for writers that do not.

## What the standby does

It reads the kept notes, checks them against each spent hash, and takes the verdicts from the encrypted change: its own policy may
differ from the one in force then. Payments are not recovered, since the payer's chain holds only digests of them.

Keeping is inherited from the chain. Otherwise one `pay` from another machine would have let go of everything.

Without a transition for the bookmark alone, an idle desk's standby would list orders that were handled hours before. That transition is
made only when the bookmark has passed a note, or it would cause itself for ever.

## Measured

All on a 32-core machine that was busy with other work.

| unhandled notes, with memos of 64 bytes | takeover, three runs | restart on the same folder |
| --- | --- | --- |
| 1,000 | 53, 64, 46 ms | 18 ms |
| 20,000 | 465, 502, 360 ms | 45 ms |
| 232,000, the limit | 3.5, 2.2, 2.9 s | 115 ms |

That is what bounds the limit: software that never sets the bookmark pays it at every failover.

`peak.json` for 8 s, in turn with its desks as they are and patched to keep notes and bookmark each event: the nodes took 152 and 141 µs of CPU a note
without, and 141 and 177 µs with. No run had a violation. The machine's load moved the ack p99 from 0.2 to 5.7 s, so these runs do not settle the cost.
If it matters, leave a kept run in memory until it would be filed: software that bookmarks promptly would then cause no second write.
