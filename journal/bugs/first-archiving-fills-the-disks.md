# The first archiving after an upgrade filled all five disks

**Found by** a model that tested upgrades, on disks that history had filled to two thirds.

**Cause.** A pass copied all old history to the same volume, and dropped the store's copy only if the disk was low at that moment. Once a pack did not fit, it tried that for ever, and dropped nothing.

**Fix.** A pass measures the room after each pack, and fits the next to it. Near the reserve it drops at once. It borrows at most a sixteenth of the reserve, then only drops, and leaves the rest to a pass a minute later.
After a failed write on a low disk it also goes on dropping. Another try of a write keeps its name, so that an archive which stores and cannot read gets no pile of copies.

**Test.** `TestAPassThatFindsNoRoomDropsWhatIsArchived`.

**Cost.** On a low disk that holds the archive too, archiving does about 128 MiB a minute at most.
