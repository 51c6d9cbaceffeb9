# After a handover, a node can go on saying that the new holder does not answer (open)

**Found by** a model that tested the fixes to retirement, in random runs on real processes. It showed after 4 of about 17 handovers.

**How it showed.** The old holder had one seed, and no node 0. One other node said "no answer" of the healthy new holder for all the 50 s that it was watched.
With another operator down, its `may-restart` said "NOT safe". Writes went on. A form that lasts 5 to 20 s also showed where the old holder had a node 0, and made `seat sign` refuse.

**Cause,** by reading. A handover resets nothing in `node/cluster/directory.go`, and `anyNode` falls back to a seed only if there are several.

**No fix has been tried.** Two scripts with a single handover in a local network did not show it, in 12 runs each, so the cause is not confirmed.

**Test.** `TestKnownAnOperatorWithOneSeedIsAskedOnlyAtItsLastNodes` shows the suspected cause, and not the wrong answer itself.
