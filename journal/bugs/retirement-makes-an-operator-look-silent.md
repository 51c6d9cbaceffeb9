# After a retirement, other nodes say for a while that the operator does not answer (open)

**Found by** a model that fixed [a like fault after handovers](new-holder-is-called-silent.md), in random runs on real processes. `2215f96` has it too.

**How it showed.** A node retired, and was switched off at once. Nodes of other operators then said "no answer" of its operator, for 14 s to over 30 s where three of its four seeds were down.
With two such operators, `seat sign` refused.

**Cause,** by reading. Status asks one contact at each operator (`node/cluster/directory.go`). That changes only when the node asks for a layout, which may be 15 s later. It then draws among the old holders and the seeds, every 2 s.

**What failed.** A node asked the heir for a layout as soon as its own view gave the contact no shard. The real processes showed the fault as before, and time ran out before the reason was found.

**The way out.** Wait, or ask another node.

**Test.** `knownbugs/cases/shards/retirement-makes-an-operator-look-silent.sh`, a race that is expected to fail.
