# A test that assumed that no operator lags

`TestAWalletCannotPayItsSharesFromItsOwnBalance` once got "another writer's transition was committed in its place", and not an overdraft.
Its new writer built on the head of one operator that lagged, as `writer/presume.go` allows. A payment with no id is then truly refused.
The helper `earlierWallet` now first reads the head through each operator. The payments and their checks are unchanged.
With nodes that pause at random, 32 of 120 such payments got another answer than the overdraft without that step, and none of 120 with it.
