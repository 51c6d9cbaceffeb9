# A node that notes had filled stayed down after they were consumed

**Found by** a model that tested the disks. Plain sends ran the smallest disk past its floor and out of space. After all were consumed, the node still waited for room.
A model that tested the tools found the same overshoot in a catch-up, on a disk of the size that had held the data.

**Causes.**

1. The node looked at the disk twice a second, and a catch-up writes hundreds of megabytes in that time.
2. A note is written up to three times, and the free space shows only what is written.
3. After a write had failed, the node waited for half of the reserve with its store closed. Only an open store deletes notes.

**Fix.** The node looks again after each 256 KiB that it writes. Notes that are not in a segment yet may come to an eighth of the free space. At half of that they are filed at once,
and past it further pages and batches are dropped, and come again. A store that ran out gives up its ballast and its unfinished checkpoint, and is started every 10 s while there is any room.

**What failed.** Looking more often was not enough. When consuming lifted the disk over its floor, the node asked for a page of 1,024 lanes at once, and their answers filled it.

**Tests.** In `internal/node/room_test.go`: `TestNotesStopAtTheFloorAndConsumingFreesTheDisk`, `TestACatchUpFitsTheDiskThatHeldItsData` and `TestANodeThatRanOutOfRoomStartsAgainBelowItsFloor`.

**Cost.** A catch-up is slower with under 2 GiB free. A disk that another program keeps so full that no checkpoint fits still needs the administrator.
