# A recovery waited for a retired node, and did not name it

**Found by** a model that tested the operator's tools. A node restarted cleanly, and later its sibling retired. When three other operators then lost their disks, `node recover` never ended until that node was restarted again.

**Cause.** The peers name its siblings to a replica that does not vote. It dropped those names at the end of a catch-up, but not when it resumed from a clean stop, or inherited a shard.
A late answer could also add them again. A merge waited for them, while its report lists only the names of replicas that do not vote.

**Fix.** (`protocol/catchup/copies.go`) A replica that votes keeps no such names, however it came to vote. It has all of its operator's votes, and a merge still waits for every sibling that its node knows.

**Test.** `TestARecoveryDoesNotWaitForASiblingThatRetiredAfterACleanRestart`. The script that showed the bug passes.
That left the catch-up, the heir and the late answer untested, so `traps/named_test.go` has a test of each. All four have a break.

**Cost.** None.
