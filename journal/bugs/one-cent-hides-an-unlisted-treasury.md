# One cent hid an unlisted treasury

**Found by** a model testing the clients. With 1 EUR in the listed treasury, 500 USD in another had no mark, and an id was refused for good. `statement` never warned.

**Cause.** Only a wallet with nothing looked for signs.

**Fix.** A waiting advice marks any balance, and `statement` says so. A payment keeps its id if the wallet shows none of that asset.

**Test.** `TestOtherMoneyDoesNotHideAnUnlistedTreasury`, `TestAStatementSaysThatItLeavesOutAnUnlistedTreasury`.

**Cost.** A stranger's advice marks a balance while it waits, and each read then takes a second pass. It stops no payment that the wallet can cover.
