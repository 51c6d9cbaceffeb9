# Why one slow teller made the tail

## The problem

On separate machines, 40,000 payments a second were carried with two operators lost. A verdict's median was 290 ms, and its p99 0.7 to 2.8 s.
From second 40 to 56, 546 of 11,620 sampled purchases took over 0.7 s. For 327 the longest step was the receipt, and 313 of those were at two of the eight tellers.
Those two ran on machines that lost a fifth of their CPU to the host. They used under a core each, in a process with 2,500 wallets' visits a second.

## The trace

A throwaway build timed each step of one teller. It had 3,500 payments a second for 13 or 14 s, three operators, and four cores that it shared with all the wallets.
Each column is one run, on a machine that others shared. The times are means in ms, but for the last three rows.

| | before | the pacing below, and sending first | the same again | and opening without giving way |
| --- | --- | --- | --- | --- |
| wallets | 8,000 | 8,000 | 5,000 | 5,000 |
| a fetch | 355 | 138 | 458 | 89 |
| opening its page | 656 | 210 | 1,410 | 15 |
| a draft | 8 | 5 | 8 | 5 |
| signing and sealing | 12 | 13 | 20 | 9 |
| receipt to signed, p50 | 569 | 612 | 1,406 | 106 |
| `Behind` replies | 51,483 | 13,921 | 65,026 | 0 |
| acknowledged | 68% | 97% | 57% | 100% |

The last column is without sending first. The two in the middle are one program, so they show the noise, and no gain from the pacing can be read here.

1. **Opening gave way.** Each chunk of 32 notes yielded its core, so that a desk's backlog would not slow payments. It then stood behind all that the process had queued.
   A slow page made the next one larger, with more chunks to yield. Now only a desk's backlog gives way. The cost is that a teller which drains a backlog takes all its process's cores, which was not timed.
2. **The room was shorter than a slow teller's round.** It was half a second of the teller's work, and an order takes room until its commit.
   The two tellers took about 0.45 s from receipt to commit, so orders were declined while they kept up, and each decline kept the pacing on. It is now 1 s.
   In a real overload, an order that is let in therefore waits about 1 s and not 0.5.
3. **A declined order slept too long.** Its pause was twice its age, and up to half more. So its receipt came after 0.6, 2 or 6 s, long after there was room.
   The pause is now its age, and it asks for the last time at 2 s.

`bench --teller-parts` gives tellers processes of their own, as they have in real use.

## A surge still ends

These are single runs with one core for each of three operators, three tellers, and a surge of 7 s from 1,000 payments a second. None had a violation.

| surge | build | acknowledged | a purchase's p99 is under 1 s again |
| --- | --- | --- | --- |
| 11,000 | before | 99.9% | at its end |
| 11,000 | after | 99.0% | at its end |
| 20,000 | after | 83% | 1 s after it |

The nodes' doors bound all three, and no node said `Behind`. So the longer room was tried in an overload only in the simulator.
Why the second run lost more than the first is not known. Its doors turned more visits away, and their rule has not changed.

## Wrong guesses

- That a serial step bound the teller: one transition in flight, a fetch after each commit, or a sync. It has several in flight, fetches ahead, and syncs beside its work.
- That it mattered that a signed transition waits for the next one's draft. That is 5 to 8 ms. [The patch](slow-tellers-send-first.patch), which applies to `61062eb3`, sends first.
  With it one of the simulator's scenes, that of a slow disk, failed. Why was not looked at, and it was left out.

## What is left

A fetch still takes 80 ms in so full a process, and a wallet's receipt 220. Both probably wait for Go's scheduler. None of this has been run on separate machines.
