# Two operators that replaced their first node, and lose their disks, wait for each other (open)

**Found by** a model that tested the fixes to retirement, in a random run and then by script.

**How it showed.** Two operators had retired node 0. Each kept one node, whose `join` still named it. All five lost power, and those two their disks. Every shard refused writes,
and `node status` waited for "another node" without naming it. No note was lost. Restarting one of the two with an empty `join` ended the wait.

**Cause,** by reading. An empty node with a `join` takes itself for alone only on the word of all four other operators. A wiped node gives out no layout, so each of the two looks for the other at index 0.

**No fix has been tried.**

**Test.** `knownbugs/cases/shards/two-wiped-successors-wait-for-each-other.sh` is expected to fail.
