# Reading a balance after a recovery kept a future desk from joining

**Found by** a model testing wallets. After `balance` or `statement`, `account join` refused the key for good.

**Cause.** [A fix](wallet-shows-a-lost-balance.md) had every empty key ask its tellers for a week after a recovery, which opens accounts. TypeScript spares a key whose file marks it as a desk's. Go's keys did not carry that mark.

**Fix.** They do now, and a marked key opens no account before its chain has begun.

**Test.** `TestAFutureDesksBalanceOpensNoAccountAfterARecovery`.

**Cost.** None. A key that is not yet marked, by `account card`, is still taken for a wallet's in that week.
