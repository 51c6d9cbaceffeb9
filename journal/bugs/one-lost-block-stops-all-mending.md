# One block that was lost everywhere kept a chain's later history from new disks

**Found by** a model testing the archive. Each later lost disk took one more copy of history that all others could read.

**Cause.** A mending asked only for the first transition that a chain owed. A new disk has one hole, and did not know where the readable part began.

**Fix.** A peer that owes the number asked for answers with its next block, anywhere in the asker's hole. When no source gives a block, the chain's next mending begins at the earliest such offer,
at the next sound block of the node's own damaged pack, or at the next hole. After the last hole it begins again. No message has a new field. (`internal/protocol/tier/holes.go`)

**Rejected.** Trying all holes in one mending: with a silent peer each costs 3 s, and archiving waits meanwhile.

**Test.** `TestNewDisksGetTheHistoryAroundABlockThatIsLostEverywhere`, which also fails without the search of the damaged pack. [One test was replaced](../replaced/holes.md).

**Cost.** Each step over a hole takes one more mending, so up to a minute. A peer that owes may send a block that is not used yet.

**Left.** The block stays owed, so `node ready` and `may-restart` fail until a backup of it is restored. A node with no room for history reads no ids past it.
