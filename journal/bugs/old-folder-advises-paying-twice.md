# The folder that paid advised a repeat of what its payee had

**Found by** a model testing the operator's tools, as [half of a recovered payment](../half-recovered-payments.md). A model fixing that found the same in TypeScript.

**How it showed.** A recovery lost a debit, and kept its note. `fate` found no payment, a repeat said to use a new folder, and that paid again. TypeScript's `retry` paid again by itself.

**Cause.** Once the chain lacked a transition, all that the folder knew of it was ignored. But only that folder has the note's id.

**Fix.** It searches for the note. If the payee has it, `fate` says not to repeat the id, or that it was paid twice. Go's repeat and `Lookup` add `ErrDelivered`. TypeScript stays in doubt, and pays nothing.

**Tests.** `TestARepeatSaysThatItsPayeeHasAPaymentWhoseDebitIsLost`, and `TestTheFolderThatPaidSaysNotToRepeatWhatItsPayeeHas` in e2e.

**Cost.** A search for each note of such a repeat, only in a folder that has a lost transition.

**What is left.** The debit stays lost. A new folder that is asked all the same pays again, and so does a teller. A folder that has trimmed the event cannot tell, and a payout file's rows need `fate` one by one.

A model testing this found that `pay --file` gave no such warning. It now names the first row that its payee has (`TestTheFolderThatPaidAFileNamesARowThatItsPayeeHas`).

A model testing the clients found two faults in that. The warning named no id, and ended with the advice to repeat, while `fate` does not know a run's id and sent its user to a new folder. Both now say what to do.
And it searched for each lost row, which took 10 minutes for 20,000. It now searches once for each transition and mailbox (`TestTheFolderThatPaidALostFileSearchesForFewOfItsRows`).

A model testing those fixes found that a killed desk's last transition was never searched for, since its folder does not yet call it committed. A repeat now looks there too (`TestACrashedDeskSaysThatItsPayeeHasItsLastLostPayment`).

**Open.** A model testing that found that the old folder still pays again if its open transition is the only lost one, and another folder has used that number since. It then looks like any beaten transition. `fate` does warn.
No fix was tried: it needs a search for the notes of each beaten transition, in every takeover. `killed-desks-own-folder-pays-again.sh` shows it.
