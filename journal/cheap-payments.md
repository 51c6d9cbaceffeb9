# What a wallet's payment costs the nodes

## The problem

The goal is 350 µs over five nodes, with the advice, the verdict and the clearing. The only figure at 15,000 a second was 470, from runs whose tellers were over 12 s behind, so that their batches were huge. At 8,000 a second it was 570.

## Profiling full size on four cores

At a tenth of the rate, rounds and signatures swamp all else. So the profiles come from a private build whose `time` package ran twelve times slower, by `go build -overlay`.
Every timer, batch and queue then has its full size, and four cores stand for 48. Counts from it are exact. Its CPU times varied by a fifth with the machine's other work, so only shares are quoted.

| each second at 15,000 payments, in all | before | after | share of the nodes' CPU, before |
| --- | --- | --- | --- |
| Desks' transitions that only pay | 2,500 | 1,200 | All transitions: 19% in the loop, and 8% for their signatures |
| Tellers' and shops' transitions | 1,300 | 950 | |
| Wallets' clearings | 900 | 900 | |
| Fetches and searches | 9,100 | 8,300, and 900 fewer since | 6%, and 6% for their barriers |
| Orders, each with its wait | 9,000 | 9,000 | All writes to clients: 7% |
| Bytes between nodes | 230 MB | 225 MB | Coding 19%, TLS with its system calls 10%, hashing 7%. These overlap with the rows above. |

No function has over 7%, and that is `memmove`. A payment is 2.55 notes, each stored five times, and most cross each link twice: in their transition, and then in their lane.
At the 135 µs of a direct note that alone would be 345 µs, so the goal leaves nothing for chains and reads.

## What was changed

| change | by itself |
| --- | --- |
| A busy node asks desks to let payments gather, for up to 20 ms. It says so in its grant. | Half of those transitions |
| A teller with many notes in hand polls every 40 ms, and not 10. | 300 transitions and 300 fetches a second |
| A wallet forgets an answer once it has fetched it. It used to search for it after clearing it. | 400 searches a second, with 20,000 wallets |
| A peer answers a read's barrier from its feed, if the asker has followed that and the chain has not changed since. | Two of a fetch's three reads of the chain's record. That is under 1% with 20,000 wallets, and was a third of the loop in one profile with 400,000. |
| The tick is 4 ms from 55% of the cores, and not from 80%. It was [later held to 2 ms](peak.md#the-tick-is-held-to-2-ms). | 5%, 8% and 4% of the nodes' CPU, in one pair each without faults, with two lost, and of visits. The host starved the first two runs before it. |
| Clearing uses the page that the wallet has just read. | One fetch of 16 advices for each clearing. Not timed by itself. |

A fixed spacing of 20 ms would make a program that pays one at a time five times slower. Only the node knows whether waiting saves anything, so the node sets it.

## On 32 cores

One run each, of 09f0b27d, and of that with the longer tick. They had 30,000 wallets, or 20,000 for visits, and the faults at half their times. All notes were acknowledged, with no violation. Times are in ms.

| workload | tick | worst window | purchases' p99 | verdicts' p99 | nodes' µs | load's µs |
| --- | --- | --- | --- | --- | --- | --- |
| 15,000/s for 15 s, no operator lost | old | 242 | 671 | 302 | 500 | 1,010 |
| | new | 76 | 404 | 184 | 477 | 989 |
| `wallets-two-lost` for 22 s | old | 423 | 1,867 | 797 | 415 | 923 |
| | new | 152 | 752 | 336 | 384 | 896 |
| `visits` for 22 s | old | 1,126 | 2,103 | 1,390 | 1,091 | 2,047 |
| | new | 1,267 | 1,885 | 1,579 | 1,042 | 2,034 |

The host withheld 32, 7 and 8 s of CPU from the first three. **We had guessed 360 µs from the counts, and it is 477.** The tellers now keep up at this rate, so it does not compare with the 470, and no run of the old code does.

In `visits` the load's cores were full for the first 11 s, while the busiest node averaged 2 cores of 3. Once it had caught up, the five seconds with two operators lost had an ack p99 of 88 to 110 ms, and a purchases' p99 of 342 to 444.

## At full size

These are of 82f5e7bd for visits, and otherwise of 04e2398c. All notes were acknowledged, with no violation.

| workload | worst window | purchases' p99 | verdicts' p99 | nodes' µs | load's cores |
| --- | --- | --- | --- | --- | --- |
| `wallets-two-lost.json`, whole | 702 | 3,083 | 1,033 | 414 | 14.9 of 22 |
| With 30,000 wallets for 15 s, and no operator lost | 68 | 350 | 177 | 449 | 14.4 |
| `visits.json`, whole | 2,894 | 3,942 | 3,391 | 1,101 | 16.1 of 17 |
| At 6,000/s, with 20,000 wallets for 22 s | 95, 102 | 377, 438 | 234, 247 | 1,221; 1,228 | 13.7, 13.9 |

- **`wallets-two-lost` is far worse whole than cut,** and that is not traced. Each second's p99 was 130 to 390 ms while two were lost. It was 185 to 930 ms from their return to the end, in one second of which the load collected its garbage.
  Three in ten collections were told "busy".
- **`visits` fills the load from its first second,** before any fault, so the run does not show what the nodes can do.

## What failed, or was not built

| idea | finding |
| --- | --- |
| Clearing at 24 or 32 advices | By the profile, what the transitions save the larger pages cost again, and the disk holds more. |
| Releases, or advices that replace each other | Clearing is a tenth, so neither could reach the goal, and each is a new rule of safety. |
| Only the first operator checks a desk's signature | Up to 6%, but one liar could then write a desk's chain. |
| Larger tables for those signatures | By count, cache misses would eat the additions saved. |
| A lane's entry that only names an output which the peer holds | The largest step left, at about half of the bytes. It helps only while one node holds both shards. |
