# Bounding what a client can make a node keep

## Problem

A stress review of e5b2282 took all five nodes down with one ordinary token, in four ways: claims on a full disk, accounts in
memory, retried payments, and a node's own compaction on a small disk. It also found writes that grew with the number of desks,
consumed notes that stayed on disk, and payments that got round the mailbox's fair share. Each had the same cause: something was
kept, and nobody was charged for it.

## What was chosen, and what was not

| fault | options | choice |
| --- | --- | --- |
| Claims and small transitions on a low disk | Decline claims of idle chains, as the review suggested. Or take only transitions that free more than they add. | The first alone leaves a hole: fill many mailboxes with tiny notes beforehand, then consume each with a 64 KiB change. The second refuses an honest wallet's first transition, which is larger than its note. So both apply, with an allowance of 4 MiB for each token. |
| Payments that fill the healthy disks | Recognise a second copy at admission. Or have peers say that they are full. | A lookup for every note would slow the main job. Peers say so in each envelope, and a node declines what a majority could not sign for. Our first version trusted the last word, and refused notes just after the disks had room again, which an existing scenario caught. It now asks again first. |
| Accounts in memory | Refuse new bindings past a limit. Or unload the least recently used. | A refusal would let one token keep a real treasury from being founded. Unloading loses nothing. |
| A fold rewrites the account | Migrate to a key for each leaf. Or lay changed leaves over the first record. | The overlay needs no migration. With 600 partitions, one payment now changes under 4 KiB of the account. An older program would read the stale first record, so the store's format is 2. |
| Payments and the fair share | Store the token with each transition at every replica. Or keep it in the owner's memory. | Memory. Stand-ins and restarted owners share one anonymous share, which is one more sender at most. |

## The store on a small or full disk

The log could be 512 MiB and a compaction's output was unbounded, whatever the disk. Both now scale with the disk's size.

We first had a compaction without room fail with an error of our own. Pebble then marks the range as a problem for half a minute
and does not look again until the next write, so a test that gave the room back waited for ever. `ErrCancelledCompaction` is
retried at once.

Pebble guesses what a deletion frees from the average value in a table. For 250 KB notes among small keys that was off by a factor
of twenty. A checkpoint now looks up each deleted key, and writes a deletion that carries its size. That costs a seek for each key
that had reached the tables, on the checkpoint's goroutine.

The ballast is CockroachDB's idea, with one change: the store deletes it by itself.

## Open files

A limit on accepted sockets would have been one library call, but it wraps each socket, which the poller cannot read, and silent
sockets could then keep peers out. So clients, peers and handshakes each get a part of the limit, and so do the store's tables.
