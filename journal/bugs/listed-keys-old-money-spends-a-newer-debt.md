# A listed key's older money draws on a newer debt, and that payment's return is lost (open)

**Found by** a model that tested the fix for wallets of the first release. It showed in 3 of 3 runs, also before that fix.

**How it showed.** A treasury listed a key that never joined. `04f6aac` paid it 10, and this release 80. The key spent the 10, and turned the 80 down. The desk ended with 20 of its 100, and the key with nothing.

**Cause,** by reading. The 10 [left no debt](return-from-a-key-that-never-joined-is-dropped.md), so it drew on the debt for the 80. The desk took the short debt as proof that the 80 was spent.
`awaitsCarryOver` lets such a return wait only for a payee of the first release.

**No fix has been tried.** The return could wait here too, but no carry-over makes this debt up, so something else must end the wait.

**Test.** `knownbugs/cases/money/listed-keys-old-money-spends-a-newer-debt.sh` is expected to fail.
