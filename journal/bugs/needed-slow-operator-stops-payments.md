# Payments stop while the majority needs an operator that is far behind

**Partly fixed.** **Found by** the benchmark's `ailing-needed.json`, in which desks stood still from the cut until the slow operators were well again, however long that took.

**Causes.** A throwaway build logged twice a second what each node owed its two slow peers.

- A voter needs the chain's past. The laggard asked for it among thousands of other pages, one page a round trip, and those get an eighth of its credit.
- A peer in a long fsync says nothing, so it did not count as lagging. Writes were paced by it, 9 s late, while the other laggard was idle.
- With two laggards, the one that did not set the pace at that moment got pages with all its credit.
- A grant counts what came just before a round closed, however long the disk then took. So a burst of megabytes earned the next, and answers took 2 to 4 s.

**Fix.** When a needed laggard withholds its vote, the owner sends it the chain's past unasked, ahead of its other pages (`chain/needed.go`). Those are the pages that it would have asked for,
so no rule of safety changes. A peer counts as lagging from the moment that it is left out. Pages give way at every laggard while the majority waits for one. A grant that came late is scaled down.

| The same faults for 25 s, with less load after the cut; one run each on a crowded machine | longest stall |
| --- | --- |
| Before | 27.9 s, which is the whole fault |
| All but the second cause mended | 20.8 s |
| All | 13.8 s, and 15.0 s on a starved machine |
| All but the scaled grant, beside that last run | 18.9 s |

**Wrong guesses.** We thought that a voter must also hold every lane up to the consumed notes. It need not: a tail that comes in a page is taken as checked.
Serving the laggard's own questions first gained little, since its one question for a chain was often out to another peer, and stale ones went first too.

**Left.** Payments now go on during the fault, but the last desk still waits over 10 s. The laggard first works off what it was sent before it was left out, for up to 7 s. Then come thousands of
transitions, and each desk's pipeline, at a few MB/s. That wait grows with the time for which it was behind. Only a vote without the chain's past would bound it. Such a voter could neither
lead the next term nor refuse a spent note, so both need new rules. Holding all writes to the slowest operator's pace would let one disk slow the network.
Nothing is lost or doubled meanwhile: payments end as busy or in doubt.

**Tests.** `TestADeskCommitsWithALaggardWhoseQuestionsWait`, with a break, and the four in `host/needed_test.go`. `knownbugs/cases/stalls/needed-slow-operator-stops-payments.sh` is still expected to fail.
One earlier run of it ended with "operator 0 never voted again". That did not recur in ten runs of the workload and its variants.

**Cost.** In the simulator, an overloaded network whose every fsync takes 100 to 600 ms saves up to 16% less, and answers a little sooner. A needed laggard may get a chain's page twice.
