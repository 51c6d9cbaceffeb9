# Some shards stayed silent after a clean reboot with two operators down

**Seen once.** `TestThePromisesHoldWithSeveralLoopsBesideOtherCounts` failed at `ca40afe0`, on a machine with a load average near 90.
Operators 4 and 2 had restarted with other counts of loops 4 s before the drill "reboot cleanly". That killed 3 and 0, rebooted 2, and then rebooted 1 and 4.
One wallet saved nothing from 2's stop, and another from about the second reboot, until 3 and 0 were back. Nothing was lost or wrong.

The nodes' logs were not kept, so **that run's cause is inferred**. Two faults give its symptom, and both are fixed. The first is the likelier, since only it has been shown on real processes.

## A roll call that was held up named a dead operator

After 1 s with too few answers, a stop named the peers that it had last heard. It counts by pairs of loops. Some pairs share only a shard or two, and an idle pair is heard every 2 to 7 s.
So an operator that had been killed 1.5 s before could be the last heard, and the mark then waited for it. One slow second at either end was enough.

| Real processes, with the two live peers frozen for 3.5 s around the stop | Drills that stalled |
| --- | --- |
| Before | 2 of 8. In one whose marks were read, 2 of 1,024 shards named a dead operator. |
| After | 0 of 16 |

**Fix.** While a shard has too few answers, the roll call waits for each peer that has not been seen to go. A peer has gone once its connection ends, or it has owed an answer for 5 s.

| Option | Verdict |
| --- | --- |
| Do not count the time that the node itself was held up | It misses a slow peer. |
| Rank a peer whose connection stands before one whose connection has ended | A machine that loses power closes no connection. It would be named before a peer that has just stopped for a reboot. |
| Name more referees | Any three or four need three answers, which is what the mark is to avoid. |
| **Wait while a peer may only be slow** | Chosen. Nothing else tells slow from frozen. |

**What is left.** A live peer that is silent for all of 5 s can still lose its place to one that died a moment before. A stop with no majority, beside peers that have just frozen, takes 5 s instead of 1.

## A move that outlasted the stop left no mark

A stop waited 5 s for a shard between its freeze and its inheritance. After that neither side was marked, and a reboot counted as a power cut.
The simulator shows it. On two crowded cores no real handover took 2 s.

**Fix.** The target marks its ticket with referees, and takes the stop mark when it inherits, in the epoch that it inherits. That is the state that it would have had if the move had ended just before the stop.
Every image of it comes to the same mark, which only one can spend. A restart with its counter spends it too. A ticket that has been through a power cut is not marked, since it may have been used.
The wait stays, for a source that stops for good.

## Tests

`internal/sim/traps/stops_test.go` holds each step of a move through two stops, between two loops and between two nodes. It replays images of a marked ticket, and holds a roll call up at either end.
Five new breaks show that each rule is needed. The oracle's rule for old images covers marked tickets. The independent check now shows the nodes' warnings whenever it fails.

## Wrong guesses

- That load alone would bring it back. About 70 drills during moves, on one or two crowded cores, gave no such stall. Roll calls that ran out did occur.
- That a move which needs the dead operators was to blame. The target copies from its source alone, and freezes it only once it owes no history.

## The timed test afterwards

It ran eight times on four cores of a machine with a load average of up to 465. The clean reboots stalled in none.

| Data | Runs | Result |
| --- | --- | --- |
| In memory | 5 | All passed. |
| On a disk that other tests saturated | 3 | One passed. Two had stalls of 13 to 86 s, in the drills with durable counters and with lost archives. Nothing was lost or wrong. |

A sync on that disk then took 11 ms at the median and up to 275 ms, and the other drills were several times as slow too. So the disk is the likely cause, but those stalls were not traced.
