# A listed key's older money drew on a newer debt, and that payment's return was lost

**Found by** a model that tested the fix for wallets of the first release. It showed in 3 of 3 runs, also before that fix.

**How it showed.** A treasury listed a key that never joined. `04f6aac` paid it 10, and this release 80. The key spent the 10, and turned the 80 down. The desk ended with 20 of its 100, and the key with nothing.

**Cause.** The 10 [left no debt](return-from-a-key-that-never-joined-is-dropped.md), so it drew on the debt for the 80. The desk took the short debt as proof that the 80 was spent.
An heir let that return wait until it listed the key. But it then credited the 80 and went on owing the 70.

**Fix.** A desk lets such a return wait too, if its tag matches and it has not come back before. Once a desk or an heir lists the key, it credits the return and clears what is left of the debt.
A listed sender could deposit the difference anyway. An heir clears the debt only if the hand-over's marks show that the payment had one. (`client/overdrawn.go`)

Listing does not end the wait of a wallet's payment, or the key could spend what a wallet of its own pays it, and have that refunded too. That return waits until the debt covers it, as when the desk pays the key the difference.

**Rejected.** Crediting the return with no listing, as far as older payments without a debt explain the difference. The key may have paid that older money to someone who lists it, which this desk cannot see.
It could then spend a wallet's payment and return it too. So the old case, which never listed the key, cannot pass as it was. With that step added, the desk has its 100 on real processes.

**What is left.** The return waits until the desk lists the key. `knownbugs/cases/money/listed-keys-return-waits-for-a-listing.sh` shows that, and is expected to fail.
If the key holds other newer money, the cleared debt included that. It is then like the older money, and needs the same exchange.
An heir with no mark of an earlier payment by the same desk still credits the return and keeps the debt, as when the desk left under an earlier release.

**Tests.** Those in `client/overdrawn_test.go`. The first three fail without it, and the last guards its limit. Two in `client/newcomers_test.go` now expect the return of spent money to wait, with the same balances.

**Cost.** With altered software, a key that the treasury lists can leave returns of spent payments waiting at a desk, as it could at an heir. Each return from such a key costs two more reads of the register.
