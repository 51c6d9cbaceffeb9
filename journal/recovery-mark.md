# The mark of a recovery

**The problem.** After three lost disks, a payer's chain can lack transitions whose payments arrived, so it pays them again. The nodes knew of the recovery, but only those of a merged shard were sure to,
only one question to them told it, and nothing stopped a writer.

**What it must do.** It never goes back. Every payer learns of a recovery of any shard before it writes again. An upgrade stops nobody.

| Option | Result |
| --- | --- |
| On the last page of each feed, as before | A node that stays current may read no feed, and a claim's majority need not have it. |
| In the digest of revocations | It holds, but each rise costs every pair of nodes an exchange, during which they admit no write. A recovery raises it once for each shard. |
| **On every envelope that waits for the disk** | Chosen. It is 2 bytes until the first recovery, and 12 after. |

**Why it holds.** A merge is needed only while at most two replicas are current. The first to vote after it saves the mark in the same write. Any other catches up from three voters, and so hears it.
So every majority of that shard has the mark. `node recover` then has a majority of every other shard confirm it, by the poll that revocations use.

**A claim's answer was not enough.** A wallet signs on a presumed head and never claims. A desk that runs through the recovery, while a standby's later transitions are lost, finds its own head intact and never claims either.
So a `Submit` names the mark that its writer knows, and a node declines a lower one. After a recovery a presuming wallet therefore claims before its first write.

**Two numbers.** The last release stored a time too, and chains have been written since without any record of it. Telling that to writers would stop every desk of such a network at the upgrade.
So it is told only to readers, and the mark for writers has a key of its own.

**When it rises.** The last release raised it as soon as one operator agreed to a merge, even if the others' disks made that needless. A node now raises it only when it votes on a merge.
`node recover` at first always ended by raising it, since five restored disks need no merge and have still lost writes. But then one operator's needless command stopped every desk and teller.
It now does so only if the mark is newer than its agreement, and otherwise names `node mark-recovery`. A mark that has merely changed would not do: a node on a new disk learns an old one.

**What it trusts.** The mark is not signed. A lying operator can raise it, and so stop payers until they reconcile, or date it far ahead.
