# One slow disk stopped a wallet's reads at the four healthy operators

**Found by** a model that tested the core's agreement. One operator's fsyncs began to take 8 s, and a wallet paid through it. The payment was saved at once,
but `inbox` and `balance` then failed everywhere for 18 s. With that operator killed, they took under 2 s.

**Cause.** The owner answers its writer from its peers' votes, but its news of the commit waits for its disk. Reads at the others wait for that tail.
They would have finished it themselves, but first waited until every live peer had answered a probe, and heartbeats kept the slow one alive.
A stand-in for a dead owner's payments had the same wait, for any slow operator.

**Fix.** That wait leaves out a peer that is later than 300 ms and four of the majority's round trips (`host/straggler.go`). The pace is taken from the shard's own voters,
since a node that makes no writes has no other measure. When all are slow, none is left out.

**Tests.** `TestAnOwnerWithASlowDiskHoldsUpNoReader`, with a break, and `TestASlowOperatorHoldsUpNoPaymentOfADeadOwner`. The second passed without the fix until it had
other traffic: only a link that is in use has heartbeats.

**A wrong guess** was that commits must also leave ahead of the disk, for an owner whose tail keeps growing. Such an owner admits nothing more, since its probes wait for its disk too.

**The first fix caused a bug.** In load seed 1000, a follower took a chain from an owner that was only sending a large tail over a slow link, and the desk stood still for 4 s.
So a late owner keeps its chain for 3 s unless a reader waits (`TestALateOwnerKeepsAChainThatNobodyReads`).

**Cost.** A live owner that is far slower than the others can lose its term, or have its payments offered twice. Neither is seen by a client.
