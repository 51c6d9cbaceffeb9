# Reads of headers stalled other clients' writes

**Found by** a model that tested the limits. A token read the headers of chains with changes of 1 MiB, within its rate. Others' notes took 4 s, and many ended in doubt.

**Cause.** A header is stored with its change, so each read copied 11 MiB in the loop. The round's budget counted only what the reply held. A repeated `Submit`, a `Claim` and an `AskStanding` copied in the same way, with no budget.

**Fix.** The round's budget counts what is scanned. And a token is charged for the stored transitions that its calls copy, less what their replies hold and 64 KiB for each call.
It may have 64 MiB a second, and 256 MiB at once. Past that, those calls are told how long to wait. New transitions, sends and fetches are not, except as below.

**Rejected.** To store headers apart would remove the copying, but needs a new format of the store.

**Test.** `TestATokenPaysForTheChangesThatItsCallsPassOver` in internal/sim/traps.

**Cost.** An audit through one node passes over at most 64 MiB of changes a second.

## Waking an idle desk

**Found by** the model that made the fix above, by reading. A chain is unloaded after a second. A tiny write to a desk's then read its last transition and its binding, of up to 1 MiB each, for one unit of the token. A fetch by a desk that has been recovered read the first.

**Fix.** Those reads count against the same allowance. Only the call that wakes such a chain can be told to wait, and only if its token has used the allowance up.

**Test.** `TestATokenPaysForTheIdleDesksThatItWakes` in internal/sim/traps.

**Leaving desks.** A direct note for an idle desk that is leaving had its last transitions read too, for nothing. That now counts as well: `TestATokenPaysForTheLeavingDesksThatItsNotesWake`.
The whole request is told to wait, but only if its token has used the allowance up. A payment is committed already, and is never told to.
