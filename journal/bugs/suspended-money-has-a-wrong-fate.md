# Money that had gone to suspense had a wrong fate

**Found by** a model testing the two fixes that caused it. A cash-out that a removed bank turned down was `arrived`. A credit to a former bank was `unclaimed`, and each recall stayed in doubt.

**Cause.** The teller told the wallet nothing, and kept the credit's record as it was.

**Fix.** The wallet is advised of the return, and then of its move to suspense. A credit to an account that went to suspense counts as claimed.

**Test.** `TestARemovedBanksReturnWaitsForAPerson`, `TestAFormerBanksAccountGoesToSuspense`.

**Cost.** None.
