# Tellers in the benchmark, and their first runs at size

**Problem.** Each part of the tellers was timed on four shared cores. Nobody knew what binds when they run together.

## How the benchmark runs them

| question | choice | why not the other |
| --- | --- | --- |
| Where do tellers run? | In the load process. A CPU profile's labels give their share. | A process of their own has an exact CPU figure, but the drain needs their record while they run. |
| How do mailboxes start evenly full? | A shopper clears its wages, and then gets the last 0 to 15 units one by one. | Answers to inquiries are smaller than credits, and cheaper to clear. |
| When is a payout settled? | When its wallet first reads the advice. | To wait for the clearing would time the wallet's next 15 payments. |

## The runs

One machine with 32 virtual cores: five nodes of 2, and the load on the other 22. Every run that ended acknowledged every note, with no violation. Times are in ms.

| workload | commit | worst window | purchases' p99 | verdicts' p99 | nodes' µs | load's cores |
| --- | --- | --- | --- | --- | --- | --- |
| `wallets-two-lost`, 25 s at 8,000/s | 3a0e4aa | 51, 51, 46 | 289, 512, 456 | 183, 289, 350 | 601, 566, 574 | 15 |
| 15 s at 15,000/s, no operator lost | 3a0e4aa | 1,344*, 255, 232 | over 15,000 | over 12,000 | 495, 467, 471 | 20 |
| 25 s at 12,000/s, 30,000 wallets | 8f219f2 | 3,831*, 141, 122 | 18,331*, 645, 902 | 20,649*, 246, 253 | 479, 463, 473 | 16 |
| `teller-lost` | 8f219f2 | timed out*, 3,873*, 397 | 16,484*, 1,345 | 16,109*, 1,203 | 656, 636 | 17 |
| `peak-two-lost` | 871c664 | 74, 46, 54 | | | 136, 134, 131 | 11 |
| The same, in turn | 0ef9fdd | 155, 118, 115 | | | 145, 138, 139 | 14 |

In the runs marked * the host withheld 145 s of CPU or more. [gateways.md](gateways.md) has the runs of `visits`.

## What binds

- **The load binds first.** Clients cost 1,830 µs a payment, of which a third was opening each advice up to three times. Opening it once, and [cheaper keys](cheap-members.md), left about 1,360 at a higher rate.
  Half of a node's time is in its connections, and a tenth checks the wallets' clearing.
- **The peak got worse,** which [was traced later](peak.md). Its worst second is the 27th in all three runs, two seconds after both operators return: 155 to 178 ms, against 42 to 71.
  Advices add a fifth more notes, all to cold mailboxes, and [the catalog](catalog.md) is new too. The first second also rose, from 20 to 38 ms to 43 to 68.
- **A backlog of orders drains slowly.** Once the host had starved a run, purchases stayed over 8 s late to its end.
- In `teller-lost`, purchases waited up to 3.1 s after the first crash, and about 1.6 s after the second.
