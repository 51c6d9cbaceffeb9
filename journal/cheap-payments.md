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
| The tick is 4 ms from 55% of the cores, and not from 80%. | 5%, 8% and 4% of the nodes' CPU, in one pair each without faults, with two lost, and of visits. The host starved the first two runs before it. |
| Clearing uses the page that the wallet has just read. | One fetch of 16 advices for each clearing. Not timed by itself. |

A fixed spacing of 20 ms would make a program that pays one at a time five times slower. Only the node knows whether waiting saves anything, so the node sets it.

## What failed, or was not built

| idea | finding |
| --- | --- |
| Clearing at 24 or 32 advices | By the profile, what the transitions save the larger pages cost again, and the disk holds more. |
| Releases, or advices that replace each other | Clearing is a tenth, so neither could reach the goal, and each is a new rule of safety. |
| Only the first operator checks a desk's signature | Up to 6%, but one liar could then write a desk's chain. |
| Larger tables for those signatures | By count, cache misses would eat the additions saved. |
| A lane's entry that only names an output which the peer holds | The largest step left, at about half of the bytes. It helps only while one node holds both shards. |
