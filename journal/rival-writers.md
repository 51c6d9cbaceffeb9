# Rival writers

## The problem

Two standbys of a paying desk start at the same moment, on a calm network. The test does that 60 times for each of 8 desks, and
counts a takeover as stalled if neither of the two pays within 3 s. It counted 52 of 480.

The first guess was a duel of terms between operators. A print of the claim's counter showed something else: it rose by about 1,000 a second, past 30,000.

**A bidding war.** A new writer that was refused claimed again at once, one higher. The operator took the higher claim at once too, and refused
the lower one, which was still waiting for its votes. A refusal and a new bid need no fsync, and a grant needs a round of them. So two writers at one
operator were each always faster than the other's grant. Neither counted as fenced, because neither had ever held the chain.

**A late bidder.** With the war stopped, 5 to 11 takeovers still stalled. A trace of every claim showed that the chain did not stand still in those.
The loser of an earlier takeover was still bidding, some hundred milliseconds late, and fenced both of the writers that had started after it.
The docs say that the newer writer wins. In fact the slower one did. Pauses between bids made that more likely.

## Why 100,000 seeds missed it

The simulator ran a desk of its own, and not the client. That desk waited a random time of up to six paces after each refusal, which is
the very cure that the client lacked. Its twins also stopped when the faults did, and progress was only demanded after that.

It now runs the client's own writer, and ends a seed that has twins by starting two standbys at once. With the pause and the owner's rule
both taken out, 400 seeds were enough to report `rivals stall a chain`. The late bidder is caught only by a scenario.

At `9cb7e47`, 2 of 100,000 seeds reported it, and in neither had the network been calm. In seed 94217 a twin had outlived the faults, and won the chain
with nothing to write. So the test now first ends the twins. In seed 75771 the chain's shard had no voter until 10 s after the repair.
For a while the test waited for voters, which was wrong: that was [an outage of the system](catch-up.md#a-rival-that-was-the-nodes-own-past), and is cured.

## What was tried

| change | stalled, of 480 |
| --- | --- |
| none | 52 |
| The owner finishes one claim before it admits a higher one | 5 |
| A random, growing pause from a writer's second bid on | 8 |
| both | 6, 9, 11 |
| The pause, and a writer's first counter is its start time | 0 |
| **chosen**: all three | 0, 0, 0 |

Each figure is one run on a busy machine.

## The choice

A writer's first counter is the time at which it began to claim, in microseconds. It gives up only if it is refused by a counter between that time and
its present, which must be a writer that began later. Any other it outranks by one, as before. So the later of two writers wins, however their messages are delayed,
and a takeover usually needs one claim in place of two.

Clocks decide only which rival wins. A writer whose clock was years ahead leaves a high counter, and its successors count on from there.
They are then back to bidding, so the pause stays. The owner's rule stays for clients in other languages, which may bid with no pause.

A rule without clocks was considered, and not built: learn the counter from a majority, bid once, and give up if refused. It cannot tell a live rival
from the claim that a dead writer left on one replica, so a lone standby could stop as fenced.
