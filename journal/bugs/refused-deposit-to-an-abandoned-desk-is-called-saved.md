# A refused deposit to an abandoned desk was later called saved

**Found by** the model that fixed [a doubt about such deposits](deposit-to-an-abandoned-desk-stays-in-doubt.md), by reading.

**How it showed.** One operator had the note, and was down while the desk was removed. A repeat was refused. Once that operator was back the note spread, and a repeat from another folder said `saved`.

**Cause.** That refusal alone was not recorded, since the id's second record already allowed repeats.

**Fix.** The sender adds the refusal as a third record, and is in doubt until that stands. Readers take an id's last record, so TypeScript needs no change to heed it. TypeScript never gives that refusal itself.

**Rejected.** Refusing only once all five operators lack the note, which would wait for each of them.

**Test.** `TestARefusalAtAnAbandonedDeskStandsThoughOneOperatorHadTheNote`.

**Cost.** One more write for such a refusal.

**What is left.** A drawn id is never refused on record, since not every sender reads one. A folder that repeats the id between another's search and its record can still hear `saved`.
And by the code, the command `fate` prints the outcome `saved` with the fate `returned` once the note has spread.

**Those have one fix.** A note that a closed desk holds unconsumed is called saved only by the folder that has its receipt. So a saved deposit to an abandoned desk is in doubt in other folders again,
which is true, since nothing there tells it from a refused one. `TestADepositThatAClosedDeskHoldsIsSavedOnlyByItsReceipt` shows it.
