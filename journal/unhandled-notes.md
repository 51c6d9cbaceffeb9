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

## Keeping by default

A Go desk kept nothing without `KeepUnhandled`. To turn that on for all would stop, at 128 MiB, each program that follows release 0.7's manual, which sets no bookmark.

| option | verdict |
| --- | --- |
| `OpenWriter` demands a choice | Every such program stops at once. |
| A `Watch` loop that goes on has handled the event, and moves the bookmark | A loop that only queues events, or a second one for a display, would let go of what nobody has handled. |
| A window of the newest 128 MiB | The manual's own loop falls further behind whenever its desk drains a backlog, and would lose memos then. |
| The window, until the chain's first bookmark | A program that calls `Receive`, then handles and bookmarks, would get `ErrUnhandled` behind a backlog. One `receive --handled` would change its desk for good. |
| **The window, and `Follow` waits for a running `Watch` or a bookmark that this run moves** | Chosen. |

So evidence that a program reads events only ever keeps more, and only a bookmark lets go early. `Receive` never waits, since its caller may be the one that would handle the notes.
Tag 11 tells later writers that they may slide too. Without it a standby would take the window for `KeepUnhandled`, and stop.
Low disks take only transitions that free room, so there the window shrinks to what is held. The commands set `KeepNothing`: they print what they consume, and would print it again from each new folder.

A takeover reads all that is kept, which cost the independent check's desks seconds. So only 16 MiB stay behind a `Watch`, as a margin for a loop that queues its events.

**What is left.** A program that neither watches nor bookmarks while it follows, or that calls `Receive`, has only the newest 128 MiB. So has one between its `Follow` and its `Watch`.
At first `OnCommit` was given all that a takeover found. That broke the demo and five tests, which count there and set no bookmark. So until the chain has a bookmark, it is told of a gap as before.
A program that reads a new folder's `Events` from 0 still sees old notes again, and so does `Accept`, which may set a direct note's amount. A repeat is within the promises and a loss is not, so the changelog has that step.

**Cost.** The benchmark's desks now move their bookmarks once a second. Three nodes took 162,000 notes for six desks, on two busy cores. This is the CPU of `commit` and `sweep` in their profiles:

| | for a note at one node | over keeping nothing |
| --- | --- | --- |
| Nothing kept | 1.1 µs | |
| Kept, as it was | 2.9 µs | 1.8 µs |
| Kept, with `KeepWhole` | 1.9 µs | 0.8 µs |

That is 4 µs for a purchase at five nodes, or 1% of a payment. The nodes' whole CPU, 141 to 156 µs a note, did not tell the three apart. The desks' share was under 0.1 µs a note.
Each node also logs a kept note a second time: 80 MiB more in those runs, or the notes' size. A transition that keeps takes at most 2,048 notes, as at `desk run`.

A run that one transition consumes whole is nobody else's. So its record is inserted and not put, and its deletion leaves no marker for the tables. Its release reads nothing.
Kept runs also made every wallet of their shard look for keys of an earlier format, and no longer do.

Leaving a kept run in its fresh block would save the second write. It was not built: blocks would stay in memory three times as long, which at the peak is about all the room that they have.
