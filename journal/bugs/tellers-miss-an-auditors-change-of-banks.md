# Tellers missed a change of banks that an auditor applied

**Found by** two models, one checking a record and one testing the clients. For up to 2 s after `account apply`, a wallet could still cash out to a removed bank.

**Cause.** Whoever changes the banks sends each teller a note, for which it reads the roster. It heeded that note only from a desk or a teller, though an auditor may apply a change too.

**Fix.** It heeds any member.

**Test.** `TestATellerHeedsAChangeOfBanksFromAnyMember`.
