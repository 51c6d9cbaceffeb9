# A bank's first folder printed payouts that its second had handled

**Found by** a model that tested trades (`banks-first-machine-prints-handled-payouts`). A script that settles what `receive --handled` prints would have paid twice.

**Cause.** `receive` printed from its folder's bookmark. A writer inherits the chain's bookmark only when it claims.

**Fix.** If the folder has notes to print, `receive` claims first, and reads the bookmark again. With none, it makes no further call.

**Test.** `TestABanksFirstFolderPrintsNoPayoutThatItsSecondHasHandled`.

**Cost.** In an outage those notes are not printed. `--follow` waits for its end.
