# A node outgrew `memory_mib` with no overload

**Found by** a model that tested the disks. With `memory_mib = 128`, a resting node held about 190 MiB after 60,000 wallets had collected. With `shares_machine`, one peaked at 1,296 MiB of its 1,024.

**Cause.** The caches were sized for 1 GiB, or by the machine's memory. A heap profile showed 49 MiB of wallets' records, 13 of feeds, 11 of the latest notes' places and 10 of bounds on spent ids.
And a node that shared its machine let its heap grow fourfold between collections, however large it was.

**Fix.** Every cache of the protocol and the store shrinks in proportion below 1 GiB (`Host.Scale`). A node that shares its machine collects by the same bound as any other, and only does not take the memory in advance.

**What failed.** The caches alone brought the live heap from 108 to 39 MiB, but the process only to 146. A quarter of 128 MiB is too little for what is beside the heap, so that is now at least 64 MiB.

**Tests.** `TestTheRestingRecordsFitTheNodesOwnMemory` in internal/protocol/chain. The bound on a shared machine has no test of its own.

**Cost.** None at the default. A smaller node reads its disk more often, and recognises a repeated note for a shorter time.
