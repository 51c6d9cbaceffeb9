# A teller credited a new bank as a wallet, and let it spend

**Found by** a model that followed up the known issues (`new-bank-spends-a-cash-out-as-a-wallet`). The roster's shard lost its majority just after a key became a bank.

**Cause.** A teller that could not read the announced roster held back only the notes that named a bank of the old one.

**Fix.** The announcement names the new banks, and their notes wait too. It needs no proof, since a false name only makes that key wait for the roster.

**Not chosen.** Holding every order until the roster is read. Any stranger can announce, so one silent shard would stop all wallets, which `TestATellerThatCannotReadAChangeOfBanksPaysNoBank` forbids.

**Test.** `TestATellerThatCannotReadTheRosterCreditsNoNewBankAsAWallet`.

**Left.** If `account apply` ends in doubt before its announcement, a teller goes by the old list until it next reads the roster. The command says so, and its repeat announces.
