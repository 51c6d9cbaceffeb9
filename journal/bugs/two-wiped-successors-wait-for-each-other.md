# Two operators that replaced their first node, and lose their disks, wait for each other

**Found by** a model that tested the fixes to retirement, in a random run and then by script.

**How it showed.** Two operators had retired node 0. Each kept one node, whose `join` still named it. All five lost power, and those two their disks. Every shard refused writes,
and `node status` waited for "another node" without naming it. No note was lost. Restarting one of the two with an empty `join` ended the wait.

**Cause.** An empty node with a `join` takes itself for alone only on the word of all four other operators. A wiped node gives out no layout, so each of the two looked for the other at index 0.

**Fix.** (`node/cluster/guess.go`) A node that is asked for its layout offers itself for the shards of which it knows no holder. The asker takes that only while it has no complete layout of that operator, and none from another of its nodes. It goes on asking.

**Why it is safe.** The rule for a claim is the same: all four answer, three have a list, and no list has a sibling. An empty node has no list. Its answer now counts under any index, as it always did under index 0.

**Test.** `TestTwoWipedOperatorsWithoutANodeZeroHearEachOther`. The script that showed the bug passes.

**Cost.** One new notice, which earlier releases ignore.
