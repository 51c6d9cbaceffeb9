# After a retirement, other nodes say for a while that the operator does not answer

**Found by** a model that fixed [a like fault after handovers](new-holder-is-called-silent.md), in random runs on real processes. `2215f96` has it too.

**How it showed.** A node retired, and was switched off at once. Nodes of other operators then said "no answer" of its operator, for 14 s to over 30 s where three of its four seeds were down.
With two such operators, `seat sign` refused.

**Cause.** Status asked only one contact at each operator (`node/cluster/directory.go`). That changes only when the node asks for a layout, which may be 15 s later. It then draws among the old holders and the seeds, every 2 s.

**What failed.** A node asked the heir for a layout as soon as its own view gave the contact no shard. The real processes showed the fault as before, and time ran out before the reason was found.

**Fix.** If the contact has not answered in 300 ms, status and the metrics also ask the connected node of that operator that spoke last, and take the first answer (`node/status/standin.go`).
Any node speaks for its operator. The choice of the contact, and the time that status waits, are as before.

**What is left,** by reading. Only one stand-in is asked. If that has just lost power too, or no other node of the operator is connected to the asker, the operator still passes for silent for a while.

**Test.** `TestAnOperatorAnswersOnceItsRetiredNodeIsOff` in e2e, with the node killed and with it paused.

**Cost.** One more question to an operator whose contact is late.
