# A repeat said `saved` of a payment whose note a recovery had lost

**Found by** a model testing recoveries.

**How it showed.** Three operators lost their disks. The payer's chain kept the debit, the mailbox lacked the note, and only the `fate` command said so.

**Cause.** Repeats, `Lookup` and `Find` asked only the chain.

**Fix.** Each searches for the note too, in both languages, and is in doubt if it is gone. A batch searches for its last note to each mailbox. A mark of the last recovery would spare the searches, but it needs new fields on disk and on the wire.

**A gap in the first fix.** A model testing it found that a payout file still counted such rows as paid. They now stay open.

**Tests.** `TestAPayoutLeavesOpenTheRowsWhoseNotesAreLost` and `TestNothingSaysSavedOfAPaymentWhoseNoteIsLost`.

**Cost.** A search for each repeat, at up to half the token's rate. An old id's repeat may need an archive.

**What is left.** A wallet's order still says `saved`, since only its teller knows the note. [Other halves of a payment](../half-recovered-payments.md) can be lost too.
