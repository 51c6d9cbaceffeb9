# A retired node is listed again, and its wiped successor waits for it

**Found by** `TestTwoWipedOperatorsWithoutANodeZeroHearEachOther`, by chance. It failed in 1 of 21 runs under the race detector, with ten copies on one core.

**How it showed.** An operator had retired node 0, and its other node lost its disk. That voted in 14 of 32 shards, and left the rest unclaimed.
Those then wait for a whole grace, which is a minute by default and an hour in the test.

**Cause.** A node that has claimed only some shards gives out a layout that names node 0 for the rest. Its peers took a shard's home for its last voter if that node's last word was that it votes.
A node that hands a shard over need not speak to them again, so that could be the retired node's last word. The peers put it back on its operator's list, and the wiped node no longer took itself for alone.
With half the claims put off by 4 s, 3 of 82 runs listed node 0, and logging in one of them showed each step.

**Fix.** (`Host.Succeeded`) A node that has fallen quiet is not noted as the voter if a sibling of it has spoken in the newest epoch.
A node that answers is noted as before. So is any node while the peer does not know whose the newest epoch is.

**Test.** `TestAWrongLayoutDoesNotBringARetiredNodeBack`, and a deliberate break. With the fix and the claims put off, all 88 runs passed, and in 4 the new rule kept node 0 off the list.

**Cost.** None.
