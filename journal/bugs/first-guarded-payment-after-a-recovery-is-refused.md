# The page's first payment after a recovery was refused as a possible double

**Found by** a model that tested the rules of outcomes on real processes. Release 0.7 had it only for a wallet with two browsers.

**Cause.** A teller uses the entries again that a recovery has lost. So a device left every verdict from before the mark out of its guard, while the teller still counted those that it had kept.
The teller's own rule had a hole too. It went by the note's time, so a take that was tried again after a recovery passed with a lost entry.

**Fix.** A guard has the date of the verdict that it names, and the teller records the last mark with each entry that it compares. A guard has seen an entry if its number is no lower, and its date is no earlier than that mark.

**Rejected.** Forgetting all entries at a recovery lets a take through whose review began before another device's. Continuing the numbers from the mark would show in every statement as a gap.
A date that merely trails the slip cannot be decoded, since a note pads its slip. So it is announced in the flags.

**Cost.** One byte in an account's record, or six after a recovery. Six in a guarded order.

**Tests.** `TestARecoveryChangesNoGuardsVerdictOnWhatItKept`, `TestAGuardFromBeforeARecoveryHasSeenNothingSince`, and ts/test/guard.test.ts.
