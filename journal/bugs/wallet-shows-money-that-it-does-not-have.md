# An upgraded wallet showed money that it did not have

**Found by** models testing upgrades and suspected faults. A wallet with 500 showed 1,000, or one with 600 showed 1,050. Its payments of the excess were saved, and no shop credited them.

**Cause.** A wallet's conversion did not take all of its shares out of its own balance. It left that of an abandoned desk, even one that had swept. And it forgot what the balance lacked because a payment was under way.

**Fix.** Every share leaves the own balance, by the rule that a carry-over already had: what is lacking is a shortfall, which returns make up. An abandoned desk's share is shown apart until a teller says that it was swept.

**What `31ef0d4c` left.** It deleted the shares, but the chain has them, and its record of movements tells how much the conversion took. So a wallet recounts once, if it has money of its own and records of an earlier release.
To ask every key would make each bank's `balance` read the start of its chain. The price of that filter: a wallet that only `b39d9fb` has written, and that never paid, has no such record. A desk corrects it with the message in docs/upgrading.md.
A notice from the teller would not do, since only the wallet knows whether it converted before the desk was abandoned.

**Tests.** `TestAnAbandonedDesksShareIsNotInAWalletsOwnBalance`, `TestAPaymentThatComesBackAfterTheConversionMakesUpWhatThatLacked`, ts/test/recount.test.ts, and the conversion vectors.

**Cost.** One small record in each converted wallet. A key that must recount reads the earlier part of its chain for each `balance` until its next transition, and waits for an archive if that part is in one.
