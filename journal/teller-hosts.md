# Running tellers: set-up, a bounded folder, and takeovers

**Problem.** A desk's writer would fail as a teller. It waits up to 130 ms before it consumes, syncs each transition before it sends it, and keeps every event and every lasting record.
A teller writes a verdict for each order, which is 43 bytes in its folder, or 7 GB a day at 1,900 orders a second.

All figures here are from four cores of a shared machine, with the nodes on the same cores. Trust the CPU times more than the latencies.

## Set-up

| option | verdict |
| --- | --- |
| A card and a `join` for each teller, as for desks | 16 commands for 8 tellers. |
| `account found` makes the keys | No step at all, but the founder would hold every wallet's money, and the same cards would no longer give the same id. |
| One card for a folder of keys, and a host joins as it starts | Chosen. |

A desk's recovery key is made when it joins. A teller joins on a server, where that key must not be. So the card's command makes it, and the key file names its address.

## Keeping the folder bounded

A desk fills its gap, so that a missing record proves something. A teller cannot. The rules look for a verdict only if the order's id is no newer than the account's last,
but that is true of every order that another has overtaken. Each would cost a search of the archive.

| option | verdict |
| --- | --- |
| Delete verdicts by the time in their keys | Unsafe. An old id that is first tried today has an old key, and is in no archive yet. |
| Store the transition with each record, and delete them one by one | A second write for each order. |
| A high-water mark in the rules, and a field in each account for ids from the future | It changes the rules and their vectors, for a concern of the store. |
| Two generations in the store, and a horizon | Chosen. Dropping one is a range deletion, which spares the verdicts past the horizon. A wrong clock costs searches, and never money. |

Only the last was built. With archives every 4 MiB and 20,000 accounts, the folder stayed between 7 and 14 MiB over a million orders, of which one in a hundred was tried twice, and the books added up.
With the real 64 MiB and 250,000 accounts it had grown to 82 MiB after 1.2 million orders, a run too short to show it level off.

A search that began before a drop has not looked for what is dropped. So a drop also restarts the intake, which voids all answers.

## No sync before a transition leaves

A desk syncs first so that a crash forgets no payment's id. A teller's verdicts are in the transition itself, so it is like a standby with an old folder, which is safe already.
It still syncs a transition that pays out of suspense, with all those before it.

## What was measured

| what | result |
| --- | --- |
| Four crashes at 1,900 orders a second, with 250,000 accounts (`BenchmarkTakeover`) | Gaps of 1.29 to 1.63 s between commits |
| A host with an empty folder, in the same runs | Caught up in 1.4 s |
| A backlog of 100,000 orders, beside one node (`BenchmarkBacklog`) | 9,300 to 10,600 a second, with all four cores busy |
| CPU for each of those notes | About 155 µs to seal, 90 to open, 21 in the serial draft, and 11 to archive |

Half of the draft is reading the accounts from the folder, in one pass. A cache would save that, but the draft allows 45,000 notes a second as it is.
The gains of the single changes were not timed apart.

## A killed operator held purchases up for 1.5 s

The demo showed it now and then. I first blamed the dead owner's undelivered outputs, but purchases made a second later waited too. A log of the teller's fetches showed one that took 1.45 s.
The other replicas held the chain's last transition without its certificate, and a new fetch must wait for that. A paying desk opens the next term at once. A teller or a shop has nothing
to write until the fetch returns, so it waited for the tail to count as stranded.

A replica now finishes such a tail after 100 ms, if a reader waits and the owner's connection has closed. At 500 payments a second, the slowest purchase around a kill fell from 1.5 to 1.7 s to 0.21 to 0.23 s.

A frozen owner still costs 1.4 s. Counting 600 ms of silence as gone made that 660 ms in the simulator. I left it out, because it also changes the scenes with ailing operators, which I did not have the time to judge on all their seeds.
A standby always has a reader waiting, so a shorter limit would take chains from owners that are only slow.

## Limits

- A replaced key cannot read the archives of the key before it. Until it has written its own, an empty folder and a search each read the whole chain.
- Verdicts on ids from the future stay in the folder and among the archive's live records until their time. Only tokens bound them.
- No archive is written while large runs of the index are merged, so a cold start then has more to read.
- A wallet's full mailbox is learned by a rejected transition, which costs the pipeline once in 30 s for each such wallet.
- Each idle standby asks the operators about 25 questions a second for each teller.
