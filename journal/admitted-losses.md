# Three losses that the manual admits

None is fixed. Each has a test that passes while the loss is there.

**Unhandled notes past 128 MiB, with `--no-bookmark`.** Such a desk never says what its software has handled, and asks never to be stopped. To lose nothing at a takeover, operators
would have to keep every note for ever. So with bounded disks there is no fix. The default stops the desk instead.
`TestSoftwareThatNeverSaysHandledKeepsWorking` shows the standby's gap.

**A stranger's payment to a teller.** A teller holds 4,096 answers that cannot leave yet, and drops more. Keys are free, and a stranger can keep its own mailbox full. So the teller must
drop answers, hold any number, or leave such payments in its mailbox until that is full and shuts out orders. Holding them in a chain of their own only moves the bound.
What can be done is not to make that payment: a lone key now refuses to pay a teller that its network file lists, as a desk does (`TestALoneKeyPaysNoTellerThatItKnows`).
`TestAStrangerWithAFullMailboxCannotFillATeller` shows the payment that is dropped.

**A direct note to a leaver, under a very slow clock.** It takes a desk that reaches fewer than three operators itself, which then [waits 6 s](bugs/direct-note-in-the-moment-of-closing.md) in place of asking a majority.
Without that way the loss is gone, but such a desk can never leave, which was a bug before. A fix with neither fault is possible: a barrier for which a peer counts only once it knows of the leaving.
That is a new field between nodes, and was not built.
`TestKnownAStoppedClockGivesAReceiptAfterADesksLastLook` shows the loss in the simulator: the admitting operator's clock stands still through the wait, and its third signer has not heard of the leaving.
