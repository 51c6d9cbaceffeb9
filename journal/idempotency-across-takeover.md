# Idempotency keys across a takeover

**Problem.** Keys lived in a writer's state folder. A desk dies after a payment commits and before it answers. The trading
software does what it was told, and repeats the request at the standby, which has never seen the key and pays again.

| option | verdict |
| --- | --- |
| Say that keys belong to a folder | The one retry that matters is the unsafe one. |
| Callers name the last transition that they saw, and the standby declines unknown keys from before it took over | Safe, but the payment stays in doubt for good if the old disk is gone, and every caller needs the extra field. |
| Consume a marker note derived from the key, so that the spent set refuses a second payment | Nothing to read at a takeover, but a second round trip for each payment, and spent ids out of time order. |
| Record keys in the encrypted change, and read only the latest at a takeover | Bounded time, but software that replays its day's orders pays twice, silently. |
| Record keys in the encrypted change, and read all that was missed | Chosen. |

Only the last was built. The others were rejected by argument, not measured.

**Cost.** 64 bytes at each operator for each keyed payment of a chain that is bound to an account, and a takeover that grows with
what was missed: about 0.08 s for a short chain, 0.5 s for 50,000 transitions and 0.75 s for 500,000 payments. `desk prepare`
reads ahead, so that a long chain need not mean a long takeover. A slow takeover is visible; a double payment is not. [Archives](wallet-writes.md#archives) later bounded it.

**Left out.** Refusals are not recorded, since a refusal is often the lack of a majority. Wallets at first recorded nothing, since they have
no standby, which [proved wrong](one-id-one-note.md). Consumed notes are not recorded either: that would keep every memo at the operators for good.

## What the independent check found

- At `ff050bb`, a standby with no majority called a repeated payment refused, 97 times, although the first writer had paid it.
  It now answers in doubt, and claims again before it refuses an overdraft.
- At `6cb1402`, that fix stalled a desk for 98 s. Each such claim restarted the reading of its mailbox, so steady overdrafts
  kept out the notes that would have funded them. A claim that changes nothing now leaves the reading alone.
