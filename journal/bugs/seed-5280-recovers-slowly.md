# Seed 5280 recovers slowly from an overload (open)

**Found by** the 10,000 seeds of CI.

**How it showed.** Three operators of two nodes, with uplinks of 400 KB/s, are offered 800 notes a second for five seconds and save about 550. Ten seconds later a note
still takes 1.03 s, against 56 ms before. Every other check passes. That is the known issue of slow recovery from an overload, as in seed 65720.

**Why it appeared.** It passes at b4ce6857, and fails from 61106993 on, which added one byte to `Submit`. That commit with the byte left out of the encoding passes again.
So on lines this thin, one byte draws the run anew. Why this backlog drains so slowly was not traced.

**Not fixed.** Three attempts through flow control have failed, and the next is to bound what is queued for a peer by its measured rate.
The seed is listed in `known_test.go`, which runs all its other checks and fails once it recovers in time.

**Since.** A later change of timing let the seed pass, and it left the list. It is back on it: at 21627005, which added one byte to `Send`, the run is drawn anew,
and ten seconds after the overload a note takes 218 ms, against 57 before. The other 9,999 seeds pass. The bug was never fixed.

## Seeds 1480 and 4080: the same bug, or a regression?

At 2457ce6d seed 5280 passes, and these two fail. Both pass at 462fc68f. Between the two commits came the pushed news of stored batches (35bc913d), polls held back only
from 85% and a mate's outputs never refused (7cb9472f), paced orders (389535e1) and the quicker read of a root (7db83d7f).

**Verdict: the same bug.** Both seeds were near the limit already, both traces show the same things at both commits, and over many draws recovery is no slower.
But "slow recovery" is at least two mechanisms, and in neither seed is the line the limit, so a bound on a peer's queue is unlikely to cure them.

### Seed 1480: committed outputs are delivered long after the burst

The seed itself passes since the seeds were drawn anew. Its cause was not mended.

The disks are the limit. Five operators of two nodes get 400 notes of 16 KiB a second from 3.4 to 8.4 s, nine in ten of them payouts.

1. Two of the three desks have their chains on node 0 of each operator. Part of their outputs go to mailboxes on node 1, whose backlog does not hold back node 0's commits.
2. So the burst is accepted, not shed. Only 56 notes go unsaved, against 217 to 964 in eleven other draws. Some 270 are saved a second, and the mailboxes take about 140.
3. Node 1 refuses the rest as busy, and all five operators send them again: 18,538 forwarded notes for 1,445 distinct ones, with a peak of 2,948 in second 12. The last refusal is at 19.07 s.
4. Each accepted retry is a batch ahead of the new notes. In second 18, 54 of the 87 notes appended were first sent over 3 s before. So the median is back at 20 ms, and the slowest takes 237.

At 462fc68f it is the same, with fewer payouts accepted: 2,160 notes saved against 2,283, 15,109 forwarded, and the last refusal at 16.8 s.

### Seed 4080: a desk's chain stalls while operators take it from each other

The CPU is the limit, at 10 ms a note. 200 wallets and three desks offer 400 notes a second from 3.6 to 5.6 s.

1. All three desks have their chains on node 1, which falls so far behind that node 0 answers "down, or does not answer" for it, in waves until second 12.
2. Callers repeat their calls, and each repeat costs a note's CPU again: 2,274 sendings of 785 notes. Only 5 notes are saved in seconds 10 and 11.
3. One desk takes its transition 31 from operator to operator, and each begins a term: 3.3, 4.4, 5.2, 5.1, 6.4 and 7.2. It is submitted by 7.14 s, and committed at 15.64 s.
4. The limit's 10 s end at 15.6 s, when that desk only begins on its backlog: transitions 33 to 37 commit at 16.01 s. The note of 614 ms falls in this stretch, though it was not singled out.

At 462fc68f the same waves end a second sooner, with 1,743 sendings of 708 notes, and a desk stalls for 8.8 s against 10.0.

### The time to recover, at both commits

The limit was raised to 30 s in a scratch copy, so that every run gives a time. A "redraw" keeps a seed's machines and load, and adds 1, 2, ... to the seed of its random choices.
Times are simulated, so they repeat exactly. The ± is the standard error of the paired differences.

| Runs | 462fc68f | 2457ce6d | Difference | Over 10 s |
|---|---|---|---|---|
| Seed 1480 | 9.4 s | 10.9 s | | |
| Seed 4080 | 8.3 s | 10.8 s | | |
| Seed 5280 | 10.3 s | 2.8 s | | |
| 1480 and 11 redraws, mean | 5.67 s | 5.63 s | -0.04 ± 0.24 | 0 and 1 |
| 4080 and 11 redraws, mean | 6.21 s | 6.38 s | +0.18 ± 0.28 | 0 and 1 |
| The 32 seeds with a burst of 20 times the usual rate for 2 or 5 s, and 7720, mean | 4.79 s | 4.67 s | -0.12 ± 0.30 | 1 and 2 |
| 6 redraws each of 480, 640, 3840, 5280, 5880, 6920, 7720, 8800 and 9720, mean | 6.24 s | 5.94 s | -0.31 ± 0.33 | 1 and 0 |

The last row is seven of the slowest in the row above, and the two that failed earlier. Every other check passed in all these runs.
One load may be slower: 5880 took 1.2 s longer over its 6 redraws, and 0.43 ± 0.23 s longer over 12 more, at worst 9.1 s. 8800 took 0.7 s less. Neither was traced.

### Each change taken out by itself, at 2457ce6d

| Taken out | 1480 | 4080 | Mean of both and their 22 redraws |
|---|---|---|---|
| Nothing | 10.9 s | 10.8 s | 6.00 s |
| Polls from 85% (back to 50%) | the same figures | the same figures | not run |
| Declining orders for a teller that is behind | the same figures | the same figures | not run |
| Listening for stored batches | 7.9 s | 8.0 s | 5.78 s (-0.22 ± 0.25) |
| The rule for a mate's outputs, and the hold on transitions while overdrawn | 3.2 s | 10.5 s | 5.59 s (-0.42 ± 0.34) |

**A wrong guess.** Both seeds pass without the pushed news, and 4080 sends 8,770 `Stored` messages, so that looked like the cause. But any change of messages draws a run anew,
and over the redraws 10 got slower without it and 11 quicker. Most of the last row's gain is seed 1480's own draw. The read of a root and the clients' part of the pacing were not taken out.
These runs would not show a slowdown of under about half a second.

**Not fixed,** since neither cause has a small fix. Seed 1480 needs transitions to be admitted only as fast as a sibling takes their outputs.
Seed 4080 needs a desk to stay with an operator that is slow but is making progress, and a repeated call to cost less than the first. Neither was tried.
