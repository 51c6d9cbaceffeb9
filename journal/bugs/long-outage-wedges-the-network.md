# A network outage of 90 s stopped writes for good

**Found by** a model that checked clients' histories. With two nodes to an operator, all packets were dropped for 90 s. Afterwards up to all shards had no majority, and the nodes said that three to five disks were old.

**Cause.** Each node counted the outage as its sibling's silence. The operators met again before the siblings did, so every node claimed its sibling's shards with an empty replica, and that turned the good one bad.

**Fix.** There are two rules, and each would cure the case.

- All claims pass one gate, `placement/claim.go`. The grace counts only the time in which three peers vote, and in which nobody hears the holder.
- A claim that has not leapt cannot have voted. So it leaves the replica that it outranks unproven, like a reboot, and that one claims again (`Replica.LearnEpoch`).
  A rival leaps only after three voters have recorded its claim. Any three rivals share such a voter, which tells the last of them that two holders are outranked. So at most two leap.

**Tests.** `TestAnOutageGivesNoSiblingItsHoldersShard` and `TestThreeTakeoversAtOnceLeaveAMajoritySound`, each with a break. The swarm's planners all have one short grace, and meet long outages.

**Not built.** A review proposed to stagger the operators' claims, which only makes three at once rare. A lease from the peers fails if a claimant is cut off just after it has saved its claim.

**Cost.** After an outage, a node that is really dead keeps its shards for another grace. A takeover that has leapt still counts as a lost disk until it has caught up. The rule about claims
also applies to a restored disk whose later life only rebooted: it is unproven, where it could be found bad.
