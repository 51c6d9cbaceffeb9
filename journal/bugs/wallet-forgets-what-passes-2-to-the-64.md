# A wallet could never spend what one desk owed it past 2^64

**Found by** a model that tested the money rules.

**How it showed.** A desk paid a wallet 10^19 twice. The second could not be spent.

**Cause.** A wallet's record of a desk's debt had 64 bits and saturated, though balances and debts have 128.

**Fix.** Both clients count shares in 128 bits. What passes 2^64 - 1 is in a record of its own, `"e"`. A wider `"b"` record was rejected, since an
earlier release with the same key would call it damaged.

**Tests.** `TestAWalletSpendsAllThatOneDeskOwesItPast64Bits`, and in `ts/test/draft.test.ts`, "a wallet spends all that one desk owes it, however much that is".

**Cost.** None. A record that an earlier release has already cut short stays short, since nothing tells the wallet what the desk owes.
