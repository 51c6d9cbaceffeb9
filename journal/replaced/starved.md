# Four client tests that timed out on a crowded machine

Each failed once under the race detector. They were run again under it, on part of a core. None hung.

| Test | Finding |
| --- | --- |
| `TestAStandbyPaysNoKeyAgain` | It asserted two speeds. See below. |
| `TestAReplacedKeyCannotStopAClose` | Slow. Its close takes 1.6 s on one core. On an eighth of one, in a build with no limit on the wait, all six closes ended, in 54 to 84 s. The limit of 60 s stays. |
| `TestAStandbyMayReadKeptNotesForLongerThanItsTimeout` | Not reproduced. It passed twice on about an eighth of a core. Each page must come within its timeout of 3 s, which is what it tests. |
| `TestMoneyFollowsALongLineOfHeirs` | Not reproduced. It takes about 130 s of CPU. On one shared core it passed in 262 s, and its last wait took 3 s. |

## The one that was replaced

`TestAStandbyPaysNoKeyAgain` queued its first writer's 3,000 payments at once. A payment's timeout runs while it is queued, so all 3,000 transitions had to commit within one minute.
On a third of a core it failed there in all three runs, with "the writer did not get to the payment in time".

That writer now has 256 payments outstanding, which is eight pipelines. The count, the timeout, every check and the standby's part are the same.

**One speed is left.** The standby repeats all 3,000 ids at once, and a repeat may wait a minute for its search. Searches are paced at 80 a second, so they take 34 s at best.
On a third of a core, two of three runs failed there. That part stays, since the ids that are queued before the claim are what it tests.

A model that did not write the change to `TestAStandbyPaysNoKeyAgain` read it, and found that it drops only an incidental limit on speed.
