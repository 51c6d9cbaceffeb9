# Three losses that the manual admits

Each that is open has a test that passes while the loss is there.

**Unhandled notes past 128 MiB, with `--no-bookmark`.** Such a desk never says what its software has handled, and asks never to be stopped. To lose nothing at a takeover, operators
would have to keep every note for ever. So with bounded disks there is no fix. The default stops the desk instead.
Take two runs that differ only in whether the software has read some note. It says nothing, so the desk and the operators do the same in both. Once the notes pass any bound, they must
either take no more, which the flag forbids, or drop one, which in one of the runs is unread. A higher limit only moves that, and a takeover [takes about 3 s for each 128 MiB](unhandled-notes.md#measured).
Archives have no bound, but they would then keep every note for good, and a takeover would wait for them. That was not built. The standby reports the gap, and its balance is right.
`TestSoftwareThatNeverSaysHandledKeepsWorking` shows the standby's gap.

**A stranger's payment to a teller.** A teller holds 4,096 answers that cannot leave yet, and drops more. Keys are free, and a stranger can keep its own mailbox full. So the teller must
drop answers, hold any number, or leave such payments in its mailbox until that is full and shuts out orders. Holding them in a chain of their own only moves the bound.
What can be done is not to make that payment: a lone key now refuses to pay a teller that its network file lists, as a desk does (`TestALoneKeyPaysNoTellerThatItKnows`).
`TestAStrangerWithAFullMailboxCannotFillATeller` shows the payment that is dropped. [Asking the operators about each payee](bugs/payment-to-an-unlisted-teller-is-lost.md) now keeps a lone key from paying one.

**A direct note to a leaver, under a very slow clock.** This is [fixed](bugs/direct-note-in-the-moment-of-closing.md): the last look rests on no clock.
