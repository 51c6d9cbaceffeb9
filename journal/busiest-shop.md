# The busiest shop, and the load's own cost

On [separate machines](where-the-time-goes-2.md) the busiest shop was the whole tail of purchases. From the teller's commit to its signature took 97 ms at 15,000 payments a second, and 304 at 25,000.

## What it must carry

At the peak of `real-day-short` it sells 25% of all purchases. A third of the desks are away, so it also makes 58% of the desks' payments.

| a second, at 40,000 | consumes | pays |
| --- | --- | --- |
| The busiest shop | 6,600 | 9,200 |
| Each of 8 tellers | 4,750 | 7,750 |

**The hop's limit is not 2 ms.** A reader gets only what a majority's mailboxes hold, so the teller's output first takes a round trip. A wallet's verdict takes the same way, and its hop is the limit here.

## What bound it

A throwaway build timed each stage of one shop and one teller. The runs had real clients, operators 25 ms apart with two killed, the data in memory, and one shop with nearly all the traffic. Each is one run of 9 or 10 s.

**My first guess was capacity, and it was wrong.** With only purchases and payouts, the shop consumed 12,000 and paid 18,000 a second. Sealing kept its goroutine 28% busy, the loop 16%, opening 14% and the folder 5%.
A teller consumed 7,700 a second with its loop 7% busy. No page, window or pipeline was full.

That workload had left out the 1% of purchases that are unbacked. Those come from outside the treasury, so the shop reads the roster before it judges them, in case the banks have changed.
Nearly every page of a busy shop has one. Judging was then 98% busy, at one round trip a page. Two more pages stood fetched and opened behind it, and the rest waited in the mailbox. A quiet shop seldom has such a page, which is why only the busiest showed it.
A real shop meets the same with deposits and messages.

| option | verdict |
| --- | --- |
| Trust a roster that was read a moment ago | A deposit that follows a change of banks could be sent back. |
| Judge several pages at once | Every purchase still waits one round trip, and `Accept` would see notes out of order. |
| **Purchases pass, and the other notes gather for the next read** | Chosen. [A purchase needs no earlier note](purchases-first.md), and the others keep their order. |

A desk also polls sooner after a large page, by the rule that spaces payments. That was not timed alone. By its arithmetic it is about 10 ms of the gain.

| p50; p99 in ms, one run each | before | after | the verdict's hop, after |
| --- | --- | --- | --- |
| The hop, when the shop consumes 6,500 and pays 8,400 a second | 179; 234 | 57; 91 | 41; 84 |
| The hop, at twice that | 432; 787 | 106; 184 | 76; 134 |
| The whole purchase, at the first rate | 339; 420 | 214; 308 | |
| The whole purchase, at twice that | 774; 1,263 | 405; 547 | |

At twice the rate the three nodes are the slow part: every write takes twice as long.

**Left as they are:** a teller's 40 ms between fetches, and the 80 ms between transitions of a desk that pays nothing. Shorter ones would gain 10 to 25 ms. By arithmetic they would cost busy nodes a tenth more.

## The root's hop

It takes 165 to 170 ms at that distance. By reading, with a round trip of 35 ms under load:

| step | ms | what could go |
| --- | --- | --- |
| The owner announces the commit, and that travels | 42 | 25, by announcing each |
| The next fold begins | 37 | 20, by folding more often |
| The proposal, and the news of its root | 52 | 17, if each signer told all |
| The reader's cycle, and its majority | 45 | 10, by a read that waits |

So this design's floor is about 100 ms. Each step towards it costs messages, and roots take about 2.5% of a node's CPU already. Settling is well within its 1.5 s, so nothing was changed.

## A drain's neighbours

In `hot-desk` the others' typical ack rose from 11 ms to 40 while the desk drained. **The nodes are not the cause.** With the thin load they gave it 242,000 notes a second, and the others' worst window was 33 ms.
The desk shares its process with the wallets, and a tenth of that process's goroutines waited over 5 ms for a core. They stood behind chunks of 128 notes, which take 10 ms, and Go runs the next opener ahead of them. A real desk's own payments wait there too.

The runs had 450,000 waiting notes, 12,700 others a second, and 14 cores for the load. Each is one run of 8 s.

| | the others' window, ms | drained a second |
| --- | --- | --- |
| Before | 118 | 75,000 |
| **Chunks of 32, and a yield before each** | 70 | 88,000 |
| Chunks of 128, and a yield before each direct note | 64 | 83,000 |

The last would put the scheduler into the format's code, and do nothing for a teller's slips. A short sleep before each chunk, so that its core would look for work, gained less. Smaller transitions gained a fifth at the p99.

**At the whole rate that gain is mostly gone.** These are whole runs, one each, with 2 cores a node and only 14 for the load, which keeps 12 or 13 of them busy in a drain. Their records were not checked.

| | before | after | goal |
| --- | --- | --- | --- |
| `shop-returns`: purchases' p99, ms | 322 | 294 | 500 |
| Drained a second | 93,000 | 96,000 | 100,000, missed |
| `hot-desk`: the others' window, ms | 230 | 247 | 50, missed |
| A typical second of its drain: p50; p99 | 46; 152 | 36; 108 | |
| Drained a second | 72,000 | 77,000 | |

The first `shop-returns` was cut to 45 s, and the first `hot-desk` had all the changes but the chunks. Smaller chunks also make more garbage: the load collected twice in `hot-desk`, and once before.
Opening is what binds the drain, so 22 cores should pass 100,000, but that was not run. To judge the nodes by `hot-desk`, its desk needs a process of its own.

## The load's pause

Go begins a collection as late as it thinks it can, and the load's last ones before the clock found it idle. So goroutines that allocate must stop and help to mark.
The load now starts each collection itself, two seconds' garbage before the goal. It still collects, and still reports when.

These runs had 50,000 open wallets at 10,000 payments a second for 11 s, with a third of the usual room so that one collection fell in each. Each column is one run, and "after" also has the huge pages below.

| | before | after |
| --- | --- | --- |
| CPU that clients spent on marking, ms | 652 | 117 |
| Ack p99 of that second; of the others, ms | 103; 34 to 46 | 46; 31 to 35 |
| The load's µs a payment | 869 | 778 |

## Small pages

The thin load's profile was flat, but for lines that only touch a connection or a wallet: one load of a pointer took 1.5 µs. Only the room for garbage had huge pages, and in a virtual machine a small page costs a walk of two page tables.
With the live heap in huge pages too, a thin payment took 130 µs in place of 146, in one run each at 28,000 a second.

## What a real wallet costs

Nothing large is left that the formats do not fix. In a cut `visits` of 1,400 µs and 134 KB a payment:

| part | µs | KB |
| --- | --- | --- |
| Checking signatures | 290 | 15 |
| Exchanges, and their keys | 200 | |
| Signing | 55 | |
| System calls | 130 | |
| Allocating | 85 | |
| Setting up AES-GCM | | 19 |
| The connection's buffers, and the pool's operators | | 19 |

No other line of this project allocates 3 KB. Checking an address twice is 1%, and adding up one signer's terms in a batch would save 1%. Neither was worth its code.
The next large step is still arithmetic on several points at once, which no kept Go library has.
