# A repeat said `saved` of a payment whose note a recovery had lost

**Found by** a model testing recoveries.

**How it showed.** Three operators lost their disks. The payer's chain kept the debit, the mailbox lacked the note, and only the `fate` command said so.

**Cause.** Repeats, `Lookup` and `Find` asked only the chain.

**Fix.** Each searches for the note too, in both languages, and is in doubt if it is gone. A batch searches for its last note to each mailbox. A mark of the last recovery would spare the searches, but it needs new fields on disk and on the wire.

**A gap in the first fix.** A model testing it found that a payout file still counted such rows as paid. They now stay open.

**A bug that it caused.** The same model had a desk repeat 3,000 ids whose notes still waited. Their searches used up what its token may have a node read: 1,735 ended in doubt, and a new payment was refused. Repeats now share a search for each transition and mailbox, and those that read a mailbox are paced.

**Tests.** `TestRepeatsThatComeAtOnceShareTheirSearches`, `TestAPayoutLeavesOpenTheRowsWhoseNotesAreLost` and `TestNothingSaysSavedOfAPaymentWhoseNoteIsLost`.

**Cost.** Up to a search for each repeat, at half the token's rate, or 80 a second while the notes wait. An old id's repeat may need an archive.

**What is left.** A wallet's order still says `saved`, since only its teller knows the note. [Other halves of a payment](../half-recovered-payments.md) can be lost too.
