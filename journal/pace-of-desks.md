# The pace of tellers and shops, timed

[The sizes of transitions](sizes.md) and [the order of a teller's notes](order-of-a-tellers-notes.md) had never been timed whole. This does so, and follows three things that the real day showed on separate machines.
"The quiet machine" has 32 cores, with 2 for each node. Times are in ms.

## A large page is no backlog

At 40,000 a second the busiest shop was over a second behind, with idle cores beside it. Its hops showed notes reaching it in lumps of 1,000 to 3,000, every 0.5 to 1 s.

A busy mailbox's page nearly always says that more is to come, since it ends at a note that is still on its way. With a megabyte in it, which is a lag of a quarter of a second, the reader took that for a backlog.
A shop opens a backlog giving way at every 32 notes. In a process with thousands of wallets that is slower than purchases come, so the next page was larger still. A teller moved its fetches to new connections for the same reason.

A page now counts as a backlog only if its pass goes on, and a shop gives way only while new purchases can pass.

| the teller's commit to the shop's signature, p50 | before | after |
| --- | --- | --- |
| The busiest shop, in the day's first 15 s; one run each, with other changes to nodes | 1,000 to 2,000 in most seconds | 50 to 65 |
| One shop at 10,000 payments a second on the quiet machine; three runs in turn | 22 | 21 to 23 |

The second load never lagged so far, so it shows only that the change costs nothing.

## The window, when commits are slow

A writer had in flight what committed in the last 0.5 s. With two operators lost, tellers' commits took 300 ms, and 700 to 1,400 for some, whose orders then waited for seconds.
Little of that was a wait for admission. One loop was 93% busy, and probably had those tellers' shards.

The window now covers twice the time that operators work on a transition, up to 2 s. Each stays as small as before. At its full rate a teller's transitions are near their limit of 1,024 outputs anyway.

| one run each | before | after |
| --- | --- | --- |
| Real nodes 400 ms apart, 1,500 purchases a second at one teller: acknowledged | 84% | 92% |
| The same, 800 ms apart | 16% | 32% |
| The simulator, with 250 ms on each link: seconds for 16 MB | 20 | 14 |
| `pay-run`, whole, on the quiet machine, with the change above: without a receipt | 5.1% | 2.9% |
| `one-teller`, whole: purchases' p99 | 291 | 271 |

The first two and the last had the rule's first form, and the others its second. The host withheld a core from the earlier `pay-run`. `c3bb6bc6` was not run again; it had left 8 to 9%.

| what counts as the operators' time | verdict |
| --- | --- |
| All but the upload | A writer's own queue for admission lengthens the span. |
| That, less the told wait for admission | A slow line that tells of nothing got a pipeline of 2 s, and a test failed. |
| Nothing while admission has a queue | Longer waits for strangers on narrow links. |
| **As the second, if the transition went alone or its operator tells of a delay** | Chosen. |

**A wrong guess** was that the old window falls to nothing at any constant latency. Commits that come in bursts let it grow slowly, so in the simulator it only crawled.
**Cost,** with the second form: of 24 seeds of `two-ailing`, two had a worse p99 (805 to 1,254, and 704 to 1,323), and the rest were the same.
**Left:** a node still holds a teller whose round takes over 1 s far below what it could finish, even if distance is the cause. That is why only 32% pass at 800 ms.

## A stranger's note on narrow links

The new window failed the test of tellers with a backlog, by one note of 2.5 s. With other numbers of tellers the old one had such notes too.
Transitions use up a node's credit for up to a second at a time, and a note waits 0.2 s and is refused, so each try was a lottery. One small note in each patience now goes with no credit, as a starved transition does.

| the slowest of 20 notes, for nine counts of tellers from 1 to 16 | |
| --- | --- |
| Before | 994 to 3,793 |
| The new window | 861 to 2,724 |
| And the small note | 640 to 1,021 |

## A drain leaves room

The only payments that a whole day turned away came when 20 desks returned, at 10,000 a second. Single loops were 95% busy, and tellers' fetches waited behind the drains.
[An earlier entry](busiest-shop.md#a-drains-neighbours) blamed the load's process for `hot-desk`. But the busiest node used 1.7 to 1.9 of its 2 cores, and fewer cores for opening did not help.

| `hot-desk`, cut to 1.4 million notes and 16 s; one run each | window |
| --- | --- |
| As it was | 226 |
| Opening on 7 cores in place of 15, with 0.9 cores withheld | 828 |
| Transitions of 1,024 notes | 401 |
| Those, and pages of 512 KiB | 72 |

So a backlog that purchases can pass now goes in pages of 512 KiB, each booked at once. The page grows with the quickest fetch, so that distance alone does not slow it.

| cut to 1 or 1.2 million notes and 20 s, in turn | before | after |
| --- | --- | --- |
| `hot-desk`, three runs: window | 136; 304; 310 | 84; 88; 72 |
| Thousands drained a second | 93; 79; 80 | 53; 52; 53 |
| `shop-returns`, one run: window; purchases' p99 | 172; 344 | 55; 193 |
| Thousands drained a second | 127 | 84 |

**That is a trade:** the brief says that a hot mailbox stalls nobody, so the drain gives way. Pages of 256 KiB gained nothing more. `hot-desk` still misses 50 ms; without a drain its seconds have 31 to 51.
Many drains at once would still fill a loop, so each also rests for twice its operator's delay, from 25 ms. **That rest came after these runs, and was not timed.**

## `wallets-two-lost`

One whole run on the quiet machine, at `fe4cf735`, had every payment acknowledged, purchases' p99 at 483, and a window of 191.
With two lost, each second's ack p99 was 60 to 110. It was 130 to 215 for the eight seconds after their return, when the busiest node used all of its 2 cores. The load's one collection fell in the first of those.
Three runs in which the host withheld 6 to 13 cores saved 76 to 86%, before and after the new window. The earlier window of 1.2 s did not come again, and has no known cause.

None of this entry's runs on the quiet machine had its record checked.
