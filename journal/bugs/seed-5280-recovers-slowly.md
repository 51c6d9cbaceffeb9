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
