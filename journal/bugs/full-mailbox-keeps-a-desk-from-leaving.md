# A stranger's full mailbox kept a desk from leaving

**Found by.** A model that read the project's own records, which [admitted it](held-return-keeps-a-leaver.md).

**How it showed.** A stranger paid a desk money that it did not credit, and never emptied its own mailbox. The desk held the return, and `hand-over` exited with 1 for as long as the stranger liked.

**Cause.** Operators let only 256 of a writer's outputs wait for one full mailbox. A desk must send all its returns before it goes, since no wallet takes such a return from an heir.

**Fix.** That limit does not hold for a transition which says that its desk is leaving. Operators keep the returns, and deliver them once there is room, also after the chain is closed.
The limits on a writer's and a token's waiting transitions still hold. So the operators store no more than before, when each new key could add one such transition.

**Test.** `TestAStrangersFullMailboxKeepsNoDeskFromLeaving`. It replaces `TestADeskThatHoldsAReturnHandsNothingOver`, which expected the refusal. The same steps on real processes pass too.

**Rejected.** Handing the held returns to the heir. A released wallet would consume the heir's return, and credit nothing.

**Cost.** None found. A node of an earlier release still declines such a return, and so does one at which 16,384 of the desk's transitions wait. `hand-over` then does not begin, as before.
