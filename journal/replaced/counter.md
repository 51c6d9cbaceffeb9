# Tests that changed with the durable counter

| test | what it pinned | what guards its promise now |
| --- | --- | --- |
| `TestADurableCounterProvesADiskAfterAnyStop` | A matching counter serves in the instant of its boot. | It waits for the votes, and asserts the rest as before. `TestAnyThreeDurableCountersResumeAndSaySo` bounds that wait for every choice of three. |
| Those of `e2e/reboots_test.go` | Their reboot deleted the folder "", so it was only a restart. The new alert's absence showed that. | They now give the node a new `runtime`, with the same assertions. |

One seed in seven now gives all its nodes durable counters. The other seeds draw them as before.

`new-desk-cannot-join-on-low-disks.sh` is deleted, since it passes. `TestADeskJoinsOnLowDisks` guards that.
