# One more try at six old sightings

Earlier runs had shown these, and nobody had reproduced them. A model tried five of them once, at `18cc72f`, on a few cores of a crowded machine. None is fixed here.

| sighting | the try | result |
| --- | --- | --- |
| Drawn workload 2709 left 17% of its notes unacknowledged. | `bench draw --seed 2709`, on seven busy cores. | **No verdict.** It offers 132,195 notes a second for 4 s, far more than those cores take. Sends failed, dials timed out, and the run was stopped after four minutes with no report. |
| 1,000 nodes on one machine left notes unacknowledged. | **Not tried.** It needs 32 free cores. | |
| The removal of a desk never ended. | Two runs of the ten hosts and a local one, in which 144 desks joined, recovered and left. | **Not reproduced.** Every drain finished. |
| A transition that takes a node over a second is never committed. | `TestLargestTransition` under the race detector, on a core with nine busy loops. | **The test fails,** after 51 s: a node reset the connection while the test was writing. Why is not traced. The test signs the largest transition by hand, where a writer's window keeps them small. |
| A desk that is restarted often on a starved machine may never commit. | `promisecheck`, whose twins start every 4 s. | **Reproduced,** on one core and in all the longer runs. See below. |
| A clean stop leaves notes in doubt. | 20 clean stops under 16 senders limited to that operator, and 8 that may use any. | **Reproduced** in 6, with 1 to 7 notes each. The 8 other senders had no failure. |

**The desk.** Two desks with twins committed nothing for 10 to 18 s, and once for 60 s around an outage. Nearly all their payments ended with "a newer writer has claimed this partition".
Meanwhile a plain send took 0.2 to 5 s, and the other desks paid. A takeover is several calls in a row, so the likely cause is that each twin was fenced before it had finished.
They committed again once sends took under 0.2 s. The newest writer must win, so only a shorter takeover would help. `stalls/slow-takeovers-never-commit.sh` in knownbugs showed it in its one run. Its control was not run.

**The clean stop.** Each time the first error was a lost connection, which fits [a retry that crosses the final close](../operations.md#a-graceful-stop-cannot-end-all-doubt). "In doubt" is then true, and a client with other operators settles it.
