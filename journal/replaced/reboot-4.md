# A wait and a break that pinned a stop's timers

Both went with the fix for [silent shards after a clean reboot](../bugs/some-shards-stay-silent-after-a-clean-reboot.md).

| Replaced | Why | What guards it now |
| --- | --- | --- |
| The last wait of `TestRandomStopsAndImagesNeverLetAnOldImageVote`, which gave the stops under way 2 s | A roll call that lacks a majority now gives a silent, connected peer 5 s. In 8 of 150 walks a node was still stopping when all were started, and so stayed down. | The walk runs the same 2 s, and then waits until no node is stopping. Its seeds, steps and checks are the same. `TestARollCallWaitsForNoPeerThatIsSeenToBeGone` holds a stop to 2 s when its peers are killed, or were cut off long before. |
| The catcher of the break "a stop does not wait for a move" | A marked ticket now carries a shard through a reboot without that wait. | `TestASourceThatStopsForGoodFinishesItsHandover` catches the same break. The old catcher still runs, unchanged. |

The break in `list_test.go` that freezes an unproven source as current has only had its text fitted to the new line.
