# What operators that return cost the others

This follows [lost-operators.md](lost-operators.md), and uses the trace of [push.md](push.md). The runs are `wallets-two-lost` on 2 cores a node, one of each, on a shared machine.
Cut runs have 24,000 or 40,000 wallets, a kill at 3 s, a freeze at 7 s and the return at 21 s. The first ones were starved by other work, so read their counts and not their times.

## What the trace showed

| found | evidence | done |
| --- | --- | --- |
| Laggards were surveyed like anyone, and chosen as the quickest peers, having little to tell. | A survivor took in 24,500 answers a second after the return, and 9,000 before. | They are asked only if the majority needs them. |
| Clients compared a fresh delay with an idle connection's old one. So any stall that all shared moved writers, to an equal or to a laggard. | 24 moves in the ten seconds from 24 s, with no new fault, in a starved run. Two went to a laggard by its grant from before, or after a failure. | A move needs a pong, and one that was away must tell a ping that it serves. In the next thin run, the sampled seconds after the return had none. |
| **The debt grew about as fast as it was paid.** A replica that lacks part of a chain drops each new transition, and chains' pages waited behind seconds of lanes' pages. | Under load the survivors served 27 MB of work a second, 5 of them for chains, whose debt grew by about 18. In all they served 1,600 MB, for about 830 missed. | Chains in use go first. |
| Served in turn, all chains then finished together, and all grew until then. | After 12 s, 1,200 of 1,850 transitions a second were still dropped. | A series that has begun goes on first. |
| Two series of one chain kept each other going, and a slot that timed out in the queue brought a second question. | Half of the desks' pages were copies. | One question for each peer and chain. Under 2% are copies now. |
| Each repeated question for a lane read its page from the disk again. | 780 questions a second for 125 pages, at 23 ms of the loop. | A page is read ahead once, when its turn is near. 1 to 6 ms. |
| A lane was asked of every peer in turn, since only lanes' pages showed that a peer was serving. | 2,500 copies in the last second of a return. | Any page shows it, and a repeat goes to the same peer. |
| Each peer's feed listed the same wallets, and each sent them. A page of a feed was dropped after 3 s, and listed again. | Up to 850 copies a second, and 750 pages of feeds at a survivor. | One peer's page at a time in a shard, kept while pages come. Mostly under 100 copies. |
| Runs kept past a gap were stored at 26 MB a second, and dropped at 128 MiB or when their question timed out. | 5 to 8 s after the last page, a node was still not level. | 256 MiB, kept while it lags, and stored four times as fast by a spare. |

If a debt of D seconds grows at R and is paid at s, one lane or chain after another, it takes D × (e^(R/s) − 1). So slow pages cost more in all. The rests between pages now begin at 50% busy and are longest at 85%, where those were 40 and 60.
For the same reason a busy node serves the lower of two laggards first. These two were not measured alone, and the rests were not measured on `peak-two-lost`, for which they were made.

## Where it stands

Times are the purchases' p99 of the worst second, in ms.

| run | kill | freeze | return | level after, s |
| --- | --- | --- | --- | --- |
| Real clients, 10,000 a second, whole, data in memory | 263 | 529 | 312 | 18 and 23, of which 11 under load |
| Thin, 10,000, cut, before the rules for copies | 240 | 223 | 561 | 27 and 24, of which 15 under load |
| Thin, 15,000, cut and 66 s long, before the rule for feeds | 443 | 359 | 2,153 | 57 and 64, of which 45 under load |
| The same, with all rules | 208 | 400 | 2,093 | 43 and 59 |

The real run's second 43 had 1,152 ms, as the load process collected its own garbage. No run had a violation.

So at 10,000 a return no longer shows in the purchases. **At 15,000 the goal is missed, and the second operator does not become level under the load.**

## What stands in the way

- At 15,000 the three survivors are full before the return: 1.5 to 1.6 of their 2 cores, and in the last run a p99 of about 500 ms from the fifteenth second on, as their stores age. Pages take under a tenth of a loop, but a full loop closes only 90 rounds a second, and each round has a fixed share for them and for feeds.
- A laggard takes in all live traffic besides, and at 1.5 to 1.8 cores it stalls now and then. Its peers then left it out, five times in 15 s, and each time it got a new gap in every lane and chain.
  Leaving out only a laggard whose usual delay is long would end that. But it would send a slow disk more in the middle of one long fsync, which a test forbids, so it was not kept or measured.
- A laggard serves no client until it has every wallet's cold mail. To serve each shard as it becomes level, clients would need to know which those are.
- Two laggards fetch the same lanes from the survivors. Each could fetch half, and get the rest from the other.

## A laggard that the majority needs

Nothing here was aimed at [that case](needed-laggard.md), and both its goals are **still missed**. One whole run each, on 24 cores with the data in memory, had no violation.

| from 11 to 22 s | goal | earlier | now |
| --- | --- | --- | --- |
| `ailing-needed`: saved a second | 2,400 | 1,517 | 2,028 |
| refused, in the whole run | 300 | 213 to 27,460 | 4,786 |
| `ailing-purchases`: credited a second | 500 | 201 | 223 |
