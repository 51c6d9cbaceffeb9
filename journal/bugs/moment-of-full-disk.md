# A disk that was full for a moment counted as a power cut

**Found by** a model that tested the disks. With two operators down, another program filled a third's disk for 3 s. Writes stayed stopped, since that node could not prove its disk.

**Cause.** `Disk.Save` emptied the write counter after any error, also a write that found no room.

**Fix.** It does so only after [a failed fsync](failed-fsync-at-start.md) or an I/O error. A write that fails leaves the disk as a crash does: the round is torn or whole, and nobody has heard of it.

**Test.** `TestAWriteThatFoundNoRoomIsNoPowerCut` in internal/node.

**Cost.** None.
