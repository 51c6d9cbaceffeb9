# A fetch that skips what its wallet has seen

## The problem

A wallet lets 16 advices wait, since clearing them takes a transition. Each collection fetched all that waited, and each lies in another block.
Counters on one operator showed 4.2 to 5.0 reads of segments a payment, though a payment makes less than one advice. At first it was about 2, because mailboxes had yet to fill.
So [this was most of the ageing](less-as-it-ages.md#the-second-round): building pages went from 7% of that node to 15%, and was 5.5% with three operators up.
A read cost about 5.5 µs from the page cache, of which the system call was 2. In a store larger than memory each is a read of the disk.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Map the segments into memory | It saves only the system call. A cold page would stall the loop, and mapped pages count as the node's memory. |
| Cache the records that were read | 50,000 wallets have 200 MB waiting, and 2 million have 9 GB. It would help only a small benchmark. |
| Clear at 8, or at 32 | Reading grows with that number, and clearing falls with it. At 16 each cost all nodes about 20 µs a payment, so it was at its best. |
| The wallet keeps its cursor | A cursor is good at one operator, until that restarts. A continued pass also skips the chain's barrier, so it would miss what another device has consumed. |
| The wallet keeps the sealed notes, and names their places | The index's digests would serve unchanged. But a wallet would save up to 8 KB more, and only long-lived processes would gain. |
| **The wallet names the ends of the ids that it has** | Chosen. Its purse holds those already, and any operator can use them. |

## How it stays right

[The protocol](../docs/internals/protocol.md#notes) has the rule. Three cases took thought.

- **The chain has moved.** The purse is then rebuilt from the chain, and needs every waiting advice again. The fetch names the chain's number, so the node sends all in that case, at no extra call.
  The chain can still move just after the page, so the wallet also looks again if it must rebuild and lacks any.
- **An answer that is not on a majority.** A page's notes are, and a wallet stops guarding an early answer once a page has it. A skip reads no position, and cannot check that. So a wallet does not name such answers.
- **Clearing** needs whole ids and places. A wallet that has 15 names none, so the fetch that makes it clear is usually whole.

The index pays 8 bytes for each run, and a sheet 8 for each run that is one output. Earlier sheets have none, and their runs are simply sent.

The first test of the second look passed with that look taken out: the wallet found its account missing, and asked its teller. The test now forbids that question.

## What it gains

Three operators took 12,000 thin payments a second for 50,000 wallets, on 2 cores each, for 50 s. Each figure is one run on a shared machine.

| | before | after |
| --- | --- | --- |
| A node's reads of segments a payment, sheets included | 0.92 | 0.60 |
| Building pages, in percent of the socket workers' time | 21 | 14 |

The guess had been two thirds fewer. What is left is the clearing's own fetch at about 0.35, and then polls, which keep no state, and the sheets' pages.
Reading is now cheaper than clearing, so clearing at 32 would probably save 3% more. That was not tried, since it doubles what a device without state must read.
The TypeScript client names nothing yet, and is served as before.
