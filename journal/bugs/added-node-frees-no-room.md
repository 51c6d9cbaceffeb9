# Adding a node frees no room on full disks

**Found by** a model that tested the operator's tools. Three operators of three nodes had disks full of waiting notes, and each added a node, as the runbook says.
A quarter of the shards moved, but no old disk shrank, and senders stayed refused.

**Cause.** All shards share each segment, and a segment was cleaned only at a third garbage. Consuming less than a third of the notes freed nothing either.

**Fix.** While its disk is low, a node cleans the segments with the most garbage, down to one part in 32, an eighth of its free space at a time. It does so only with room for two segments, since copies come before the deletion.

**The first version took a node down.** A model that tested the fix kept a backup on the same XFS volume. That shared the segments' blocks, so deleting them freed nothing, and the copies filled the disk in 10 s.
The node now adds up what the copying has cost it, and stops while that is over a quarter of its free space. `TestCopyingThatFreesNothingStopsUntilItWould` shows it.
That sum first blamed the copying for a file that another program wrote meanwhile. A batch now costs at most its own size (`TestAnotherProgramsFileIsNotBlamedOnTheCopying`).
A program that writes as fast throughout several batches still looks like a snapshot, and the node then copies no more until it gains room or restarts.

**A wrong guess.** The finder's short form, with one full operator, still failed, and the fix seemed not to work. But the other four had gone on saving notes, and the nodes filled the room at once with those.

**Tests.** `TestALowDiskGetsBackGarbageThatIsSpreadThin` and `TestALowDiskGetsBackTheRoomOfAFewConsumedNotes`. In two runs of the finder's case, the segments went from 245 MiB to between 192 and 210, and senders were served.
Each time one of the nine nodes stayed 1 or 2 MiB under its reserve of 75.

**Cost.** A low disk may copy up to 31 bytes to free one. Under a snapshot it can lose about a third of its free space before it stops. Nothing changes above the reserve.
