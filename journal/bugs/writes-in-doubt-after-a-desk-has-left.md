# Writes stayed in doubt for ever once a desk had left

**Found by** models testing the clients and the record: a deposit to that desk, and its own payment.

**Cause.** Only a record or a transition made a refusal stand, and neither could be written.

**Fix.** A chain that has closed without the note, or without the id, is itself the proof.

**Test.** `TestANoteThatOthersMayHaveSentIsRefusedOnceItsDeskHasLeft`, `TestOnlyAnIDThatALeaverNeverPaidIsShownUnpaid`, `TestADeskThatHasLeftKnowsTheOutcomeOfEachID`.

**Cost.** Two more reads for such a repeat. `Writer.Pay` does this. `PayAsync` and batches still say in doubt there, and `LeftWithoutPaying` settles it.
