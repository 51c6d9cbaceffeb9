# A desk whose removal was superseded stayed leaving

**Found by.** A model that tested the ledger on real processes.

**How it showed.** A desk applied its own removal, and that ended without a verdict. Another change then came first, so the repeat was refused and the desk stayed a member. But it consumed no payments, and deposits to it were refused.

**Cause.** The first try has the chain say that the desk is leaving. Only the call that said so took it back. The repeat found the account at a later version, and never looked at the chain's word.

**Fix.** A record beside the word names the last version of the account whose amendment may rely on it. A superseded repeat with the desk's key claims the chain, and takes the word back
if the account has reached that version with the desk still in it. Otherwise its error says that the desk is still leaving. (`client/stay.go`)

An earlier release keeps that record when it gives the word again for a newer removal. So the record also names its transition, and is void if a later one gave the word.

**Rejected, without building it.** To withdraw the word whenever a removal is superseded. Repeating an old change could then withdraw it while a newer removal is in doubt. The desk would consume money, and that removal could then close its chain.

**Left.**

- A desk stays leaving if an earlier release gave the word, since that names no version. So does one that has handed over, or whose first try sent its bequest: the heir may have added those sums to its own. Such a desk must be removed with a new change.
- From reading: `04f6aac` submits a removal without giving the word again, so nothing shows that it relies on it. A desk must not go back to that release between two tries.

**Tests.** `TestADeskWhoseRemovalWasSupersededConsumesAgain`. The other three in `client/stay_test.go` guard the words that must stand.

**Cost.** A superseded removal makes one more call. If the desk is leaving, it also reads the desk's register, and fences its writer to take the word back. The register has one more record, which earlier releases ignore.
