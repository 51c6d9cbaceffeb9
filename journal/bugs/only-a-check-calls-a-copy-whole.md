# A copy was called whole that nobody had checked

**Problem.** A replica can miss a write in a short cut, and an archive can lose a pack, and the node notices neither.
`status`, `checkup`, `node recover` and the metrics said `whole` on the node's own word. The guards compared replicas, but listed only one folder of 256.
So three operators that had each lost one pack all passed `node ready`.

**Rule.** `whole` means that the replicas were compared and every folder was listed after the question. Anything less is `unchecked`.

| Option | Why not, or why |
| --- | --- |
| `status` and `checkup` have the nodes check. | Any token's holder could then keep five archives being listed. |
| A guard asks for the keeper's hourly check. | That waits behind a pass or a mending, and takes the folders one at a time. |
| One listing for each question, begun at the first folder. | A second asker either waits for two laps, or starts the first one's again. |
| The folders take turns in a ring, four at once, and each records when it was listed. | Chosen. Each asker waits for one lap. Only one folder's packs for each errand are in memory, and the lap goes on between requests. |

An unlisted archive is not reported like an uncompared shard, although that would have needed no new field. Such shards count against writes,
so a hung archive would have stopped `seat sign --risk-history`.

**Tests.** `TestGuardsCountNoArchiveThatLacksAnyOnePack`, with a break, `TestAskersWhoKeepComingHoldUpNoListingOfASlowArchive` and `TestNoCopyIsWholeByItsOwnWord`.

**Cost.** Each guard's question takes a bucket up to 256 listings, and one more request for each further 1,000 packs. An archive that is known to lack something is not listed.
A listing compares names and sizes, so wrong bytes inside a pack are still found only by the hourly sample, or by a read.

**Found later.** Five minutes after its first question, a guard asked anew every 30 s. So `node ready` never passed if it had waited that long for something else, and its bucket took over 30 s to list.
Each question now has five minutes of its own. `TestACheckThatBeginsAfterALongWaitMayStillTakeMinutes` guards that.
