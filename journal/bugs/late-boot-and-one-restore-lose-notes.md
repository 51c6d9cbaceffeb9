# Two late boots and one restored disk lost saved notes

**Found by** a model that attacked the fix for [a dead node in a cold start](dead-node-blocks-a-cold-start.md). After a power cut of all, one operator restored a backup, and two nodes booted after
their grace. Writes resumed without what only those two held, and wallets spent twice. That fix had caused it.

**Cause.** It let two operators replace a silent node at once, as two bad disks are allowed. But an unproven disk may be old too, so the timeouts had used up the allowance for real losses.

**Fix.** Without three voters, a node replaces a silent one only if all four peers are sound. The same holds for a claim that was made earlier: a bad replica whose absent sibling may have
voted takes no part in a merge while any peer is bad or silent (`cannotSpare`).

**Test.** `TestTimeoutsDoNotGiveUpTwoCopies`, with a break.

**What remains.** One late node and two restored, rebooted disks can still lose a write that only those three held. The four peers then have the same disks as after a power cut with one dead
machine, which must resume unaided. So a silent node counts as one of the two losses, as the promise says. Durable counters expose the restores.

**Cost.** If two machines with the same shards stay dead after a general power cut, each must be started, on an empty disk if need be.
