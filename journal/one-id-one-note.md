# One id, one note, whatever the folder

## Problem

An idempotency key lived in a state folder. Scripts showed one id paying twice after a restored folder, after one flipped bit in
Pebble's log, from a second folder, between `send` and `pay`, and with `--id ''`. A direct note has no chain to remember it, and its id
hashes a time and a random seal, so making it again made another note.

## Options

| option | verdict |
| --- | --- |
| Seal deterministically, with time 0 or a time hashed from the id | No extra write. But other terms under the id still pay twice, `pay` knows nothing of it, statements show false times, and spent ids leave their order, which costs a page for each. |
| Record a send's id in the key's own chain | `send` becomes a writer. It fences a running `receive --follow`, parallel sends fence each other, and a desk's key that has not joined is barred for good. |
| One side chain for each key, listing its ids | Disturbs no writer, but a new machine reads all of it, and senders still fence each other. |
| A marker note in a mailbox derived from the id | Cheapest at the operators. Two racing markers have no order, so a later reader cannot tell which was acted on. |
| One side chain for each id, whose transition 1 is the record | Chosen. `Submit` already answers with whichever header won, so it is a put-if-absent in one call, with no change to the nodes. |

Only the last was built. The others were rejected by argument, not measured.

A recorded id costs the operators a chain for good, which is too much for volume. So an id that software draws carries its time and is not
recorded. It has a form of its own, and is not a UUID, so that nobody's order numbers get the weaker guarantee unawares.

The ephemeral key is derived from the whole content as well as the id. From the id alone, the same id with other terms would
reuse an AES-GCM key and nonce.

## Cost

Medians of 60 `send` commands on a local network, process start included, in two alternating runs. The machine's load average was about 40 on 32 cores,
so these only show that the record adds some milliseconds. Bytes at the operators were not measured.

| | no `--id` | `--id` |
| --- | --- | --- |
| before (`e5b2282`) | 39, 37 ms | 42, 35 ms |
| with records | 36, 30 ms | 46, 39 ms |

## Between `send` and `pay`

At first only the `pay` command wrote a record, and only when no desk ran. A running desk, its API and `Writer.Pay` paid an id that a direct note had
used, and a recipient that lists the sender credited both. Three tests showed that before anything was changed.

| option | verdict |
| --- | --- |
| Every writer records every id | Right, and chosen for wallets. For a desk it is a second write, and a chain at each operator, for every payment. |
| A desk only reads the record | Still a round trip for each payment, and a `send` can come between the read and the commit. |
| A desk's key never sends money | Almost enough. The key may have sent before it joined, or while it joins. |
| **One record for all of a key's ids** | Chosen. A desk or a sender takes it, whichever comes first. A desk that has it pays with no further write, and its key sends no money under a named id. One that lost it records each id, as a wallet does. |

Only the last was built. It costs a desk's process one or two calls before its first payment, and a sender's folder two or three before its first note. Neither was timed.

A drawn id has no record, so nothing could keep it from both uses. There are now two forms, and each call turns down the other's.
`Outbox.Reserve` went, with its own store of refusals, since the writer decides those outcomes already.

A wrong guess: a payment that waited for its record looked to the writer like one that waited to be refused, which would have cost an empty transition.
That was found by reading. What is left: a desk does not look for direct notes that the first release sent from its key, when the two kinds of id were apart.

## Damage

Pebble cannot tell a flipped bit in its last log block from a torn write. Each batch now stores a count, which is copied to a plain
file after the sync. That file needs no sync of its own, since it may lag and only ever proves a loss. Carrying on without the lost writes would now
be safe for ids, but would silently drop statement lines, so the folder is refused.

## Defaults where the obvious fix was not taken

| default | what was done, and why |
| --- | --- |
| No `--id` | Requiring one breaks every script that sends two equal notes on purpose. The harm is a rerun after a kill or a doubt, and that now stops. Merging it with the open payment could swallow a second payment that was meant. |
| A command fences a desk elsewhere | A guard on "another folder wrote last" also stops every first use of a new folder. A heartbeat is a write each second for each desk. So a desk records its start and its stop on a side chain, and a killed one needs `--take-over` unless it ran on the same host. |
| `account join` without `--expect` | A person is asked. Scripts from the guides give no `--expect`, and still run. |
| A key file that all can read | Refusing it, as ssh does, breaks checkouts and mounted secrets. The mode is corrected. |

## Wrong guesses

- A failed record was first called refused only if an operator's decline was the last error. With three operators down, the last error is often a failed dial.
- A refused payment's record may have landed all the same, and a repeat then took it for another folder's and paid. Records of payments now hold random bytes.
  This was found by reading, not by a test.
