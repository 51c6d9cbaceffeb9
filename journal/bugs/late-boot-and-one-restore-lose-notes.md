# Late boots and restored disks lost saved notes

**Found by** a model that attacked an attempt to cure [a dead node in a cold start](dead-node-blocks-a-cold-start.md). After a power cut of all, one operator restored a backup, and two nodes booted after
their grace. Writes resumed without what only those two held, and wallets spent twice. No release had this.

**Cause.** The attempt let a node replace a silent one when the peers were only unproven. Those may be old disks, so a timeout used up the allowance for real losses.

**A wrong guess.** Allowing only one such takeover cured that case. The model then lost notes with one late node and two restores.

**Fix.** A timeout replaces a node only while three peers vote. A claim that was made earlier is held to the same: a bad replica takes no part in a merge while the sibling that last voted is absent (`cannotSpare`).

**Test.** `TestNoTimeoutGivesUpTheLastCopy`, with a break.

**Cost.** After a general power cut, every node that held shards must be started, on an empty disk if need be.
