# After a recovery, `fate` beside a running desk blamed the key, or missed a note

**Found by** a model testing recoveries. The model that fixed it found the second form.

**How it showed.** A recovery lost a running desk's last transitions. If it lost two or more, `fate` of any id asked "is this the right key and network?".
If it lost one, `fate` found no such payment although its payee had the note. The runbook then has the payer repeat it, which pays twice.

**Cause.** A desk stores a commit only with its next write, so its folder lists the last transition as open. `Records.Refresh` asked the chain from that number on, which was past its end.
And `fate` looked for notes only in the events that the folder knew to be committed.

**Fix.** `Refresh` says `ErrAstray`, and `fate` goes on as for a stopped desk. It also searches for the notes of an open transition. A note is delivered only after its commit, so one that is found shows a lost debit, unless the chain then has the payment.

**Test.** `TestFateBesideARunningDeskTellsWhatARecoveryLost` in e2e. It showed both forms before the fix.

**Cost.** `fate` of a payment in doubt makes a search more for each note.
