# A cash-out came from the wrong treasury

**Found by** a model testing the clients.

**How it showed.** With two treasuries, a wallet paid one's bank from the other, where that bank is only a wallet. Go's `NewID` did the same for a shop, which sent the money back.

**Cause.** A wallet may not read a roster, so it knew of no banks. `NewID` asks nobody.

**Fix.** `AskStanding` tells whether a payee is a bank of a teller's treasury. The question uses a pair of flags that earlier nodes accept and ignore, so it needs no new version. With several treasuries, `NewID` leaves the choice to `Pay`.

**A gap in the first fix.** A model testing it had a removed bank paid from the other treasury. Nodes now tell of former banks too.

**Tests.** `TestARemovedBankIsNotPaidFromAnotherTreasury` and `TestACashOutComesFromTheTreasuryThatItsBankServes`.

**Cost.** Only with several treasuries: a read for each, and a write for an id from `NewID`. Anyone can test whether an address is a treasury's bank.
