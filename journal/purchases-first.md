# New purchases pass old mail

A shop that returned to 3 million notes credited nothing new for 31 s, since a mailbox is read in the order of arrival.

## The options

| option | verdict |
| --- | --- |
| A new kind of fetch that begins at the end | Not needed. A cursor is already a range of one operator's arrivals, and each page names the end. |
| Reading the whole mailbox backwards | Every kind of note would pass every other, and the oldest would starve under a flood. |
| **A second reader at the far end, which takes only purchases** | Chosen. It only saves time: the first reader still comes to every note, so no promise rests on it. |

**What may pass** is a transfer to the desk from a teller of its own treasury. That money is debited already, and the rules credit it whatever else waits.
Returns, estates, messages, deposits and colleagues' payments keep their order. One thing can change: if two wallets pay one request, the later may win, and the earlier gets its money back.
Operators' orders of arrival differ anyway, so that was never promised.

**Once.** Both readers sift through one set of ids. It forgets a consumed id only when both have had a page that knows of that transition.

**No starving.** After some purchases have passed, as many old notes are taken before any more may.

**Looking back.** A customer may pay just before the shop returns, or while the reader changes operators. So it first reads backwards in steps that grow fourfold, for about a page.
A purchase further back than that waits for the first reader.

The spent set's horizon stays below the first note that waits, so consuming new notes does not send the old ones to the archive.

My first test of "behind" was a full page. A cold disk gives short pages, so a real backlog would never have started the second reader. It now goes by the cursor.

## The figures

`shop-returns` was cut to 1 million notes and 14 to 20 s. Nodes had 2 cores each. The shop, the tellers and all wallets shared one process on 14 cores of a shared machine. Each row is one run, with no violation.

| | other notes a second | purchases' p99, ms | drained a second |
| --- | --- | --- | --- |
| The second reader | 5,000 | 328 | 66,000 |
| And opening the next page while the last is judged | 5,000 | 452 | 78,000 |
| The same, later, with the stores in memory | 5,000 | 571 | 71,000 |
| The same, with cores to spare | 1,500 | 93 | 130,000 |

One more run is left out: its nodes saved almost nothing from its first second, before the shop returned, while other work held up the disk.

Judging a page of 9,700 notes took 20 to 95 ms, and opening it 95 to 140, one after the other. They now overlap.
**What binds is the shop's CPU:** 75 µs to open a direct note, of which 45 are its exchange and 24 its signature. So 100,000 a second take 7.5 cores.
At 5,000 other notes a second the wallets take 4 to 5 more, the 14 are full, and every purchase in that process slows down, whichever its shop.

## Faults in a drain

A `desk run` drained 60,000 notes while four wallets bought. One operator was killed and one frozen, the desk was frozen and taken over, and its successor was killed with a third operator.
In both runs the balance, the events and the statement had each note once, and over nine purchases in ten passed. A request that was paid before and after the shop's return was credited once, and the other wallet got its money back. The close, which only the second run finished, was sound.

In one run of 3,000 payments at once from one wallet, an operator was frozen and the tellers' host killed. 1,795 were saved, and the rest on their repeat. The shop got 3,000, and the wallet spent 3,000.

## A teller

A teller cannot know what an unopened note means for a later order: it may freeze, cancel or fund it. So it keeps the order of arrival.
A third of its drafting goroutine went to reading accounts, twice as many as a transition has room for. It now reads only those that fit, on all cores.

`BenchmarkBacklog` with 40,000 accounts and one operator on 12 cores, in turn: 32,700, 30,800 and 35,700 orders a second before, and 26,500, 42,100 and 42,000 after.
What is left is the rules themselves, about 9 µs a note, and sealing the transfers before the next draft begins.

## A wallet's burst

Of 4,000 payments from one wallet, 2,700 ended in doubt, since an operator answers only 128 waits for one mailbox, and each further order then searched the mailbox by itself.
A wallet now has 112 under way. The others wait, and are "busy", with nothing sent, once too little of the timeout is left. On four crowded cores 3,022 were saved, and the teller paid just those.
A busy one with an id is still reported in doubt, since another device may have sent it.

Each try of an order, the question about a recovery and the sign of use had a timeout of their own. They now share one. Binding an id that is not from `NewID` comes before that, since it may read a long chain over a slow line.
The call that took 108 s of its 10 was not reproduced, so it is not shown that these were its cause.

A wallet that waits for a late teller asked every second whether its order was consumed, which passes a barrier of the teller's chain. It now waits half as long as it has waited already. That gain was not measured.
