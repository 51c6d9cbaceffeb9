# The case of an overloaded node gave no verdict

**Found by** CI. Twice, the benchmark in `stalls/overloaded-node-says-not-ready.sh` ended with "terminated signal received".

**Cause.** The signal came from the case itself, which gives its benchmark 200 s. The benchmark shares one core with five nodes, and reports only at its end.
A dump of its goroutines after 170 s showed no hang: it was still offering its 100,000 notes.

**Fix.** The case reads the same counter from the nodes while the benchmark runs, and fails once that is above 0. The load and the limit are as before, and a pass still needs a whole run.

**Test.** The case now fails within a minute, and its control passes. The bug that it shows is still open.
