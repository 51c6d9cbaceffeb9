# A long chain holds up the mending of all the others

**Found by** promisecheck's fault "lose the archives in turn". On an overloaded machine it twice passed its 60 s, and "owes 99 chains" stood still for 20 s at a time.

**Wrong guesses.** That the new order of catch-up had slowed it, and that one of two debtors was made to wait for the other. In the log the debtor was alone.
That rule is for nodes that lag, and a trace of about 800 mendings found one whose node did. No question timed out.

**No regression.** The fault was timed by itself after 60 s of load, on two cores for each network, side by side on a shared machine:

| Nodes | Load | Seconds, in three runs |
| --- | --- | --- |
| `462fc68f` | as at `462fc68f` | 75, 73, 72 |
| later, without this fix | the same | 77, 75, 67 |

An earlier series, at a quieter time, gave each its own promisecheck: 59, 59 and 61 s against 65, 75 and 73 s. The later one's load has three more wallets, which make a new connection for each note.

**Cause.** A mending takes one hole of each of 32 chains, and asks for one block at a time. A round trip took 70 to 100 ms on full cores. The count of owed chains falls only when the pack is stored, after the longest hole.
A hole is a lost node of the forest, so it grows eightfold at once: from about 15 blocks to about 90 after two minutes, which took 6 to 9 s. That fits the pauses, though the failed runs had no trace.

The needless part: once a pass was due, which in this test is within 2 s, no further chain was begun. But the pass had to wait for the long chain anyway. So most places stood empty, and the next long chains came in the next mending.

**Fix.** Free places are filled for as long as a chain that was begun before the pass fell due is still open. The pass can wait up to twice as long as before, and the pack's size still ends a mending.

| Seconds, all under the later load | Without | With |
| --- | --- | --- |
| All five, after 60 s, with only short holes | 65, 75, 73 | 66, 71, 59 |
| Two operators, after 110 s with a window of 1 s | 42, 50 | 32, 40 |

Those are few runs, and they differ by about as much as they gain. With a window of an hour, a pass is seldom due, and little changes.

**Test.** `TestASlowChainDoesNotKeepTheOthersFromBeingMended`.

**What remains.** One block for each round trip, and one hole of a chain for each mending. A series of pages, as in catch-up, would end the first. So a starved machine can still pass the 60 s.
The run in which a desk with twins committed nothing for 11 s was not reproduced. It looks like [an earlier sighting](unreproduced-sightings.md).
