# Tests changed when a root's read became one round trip

| Test | The rule that it pinned | What guards its promise now |
| --- | --- | --- |
| The break "a member's key is not checked" | The text of the line that checked the key | The same scenario, with that check taken out of the new line. It is caught. |
| The known misses in `sim/swarm/known_test.go` | Exact figures, which any change of timing draws anew | Recorded again, with no limit changed. **`disk-bound/8` is a new miss,** at 341 notes a second where 354 are wanted, and `one-slow-node/6` went from 71 to 491 ms. Both are chance, as below. |

## The check of these changes

**Neither figure is a regression.** The simulator repeats a seed exactly, so each was run once.

| `disk-bound`, seeds 1 to 32 | Seeds that miss the goal | The worst rate over the best, mean | Notes a second, mean ± deviation |
| --- | --- | --- | --- |
| `462fc68f` | 16, 18, 31 | 89% | 388 ± 19 |
| `b7e043f0`, with the new admission and before the new read | none | 89% | 381 ± 16 |
| `60929f3b` | 8, 29 | 89% | 380 ± 20 |

About one seed in twenty misses, and which one changes with any timing. The 2% between the means is under two standard errors, and came before the new read.

| `one-slow-node`, seeds 1 to 11, 26 and 32 | Seeds that miss the goal, with the p99 in ms |
| --- | --- |
| `462fc68f` | 6 (958), 9 (168), 10 (138), 26 (675) |
| `60929f3b`, with seeds 2 to 8 from its pinned figures | 6 (491), 26 (293) |

So 71 ms was a lucky draw for seed 6. Of six more seeds on `60929f3b`, 15 missed too (430). The weakness is real and older: in about one run in five,
one slow disk holds up over 1% of the notes in some second after its first. Why was not traced.

**The read weakens no promise.** A root is chosen and written back to a majority by the same code as before, and is sent only after that.
What is new is that a removed reader can get a root published while its read was open. Only slow answers between operators keep a read open, and it gives up after 3 s.
`TestARemovedDeskCannotKeepAReadOpenForLaterRoots` fails without that limit. A node that is paused in the middle of a read was not tried.

**The guards are not misled by a move.** `may-restart` never used the list of wanted shards, and `node ready` also asks the operator's nodes afresh for a whole copy.
Only `/readyz` goes by gossip, so it passes at the new node while the old one's disk hangs. `TestAMoveByLoadHidesNoLackFromTheGuards` holds a move in that state and checks all three.
It fails on the earlier rule, where the new node is unready. A planner's test shows that the shard counts again once its source freezes or dies.
