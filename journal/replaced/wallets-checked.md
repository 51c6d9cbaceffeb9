# A second reading of the wallets' replaced tests

This checks [wallets-guess-nothing.md](wallets-guess-nothing.md), [use-and-payees.md](use-and-payees.md) and [page-clock.md](page-clock.md) against the tests before and after.
No limit, timing, workload or seed of a fault test was eased. These replacements promise less, each because its rule does:

- A network file that trusts no treasury used to leave an id free. Its default is now the own balance, which [closes the id](../wallets-guess-nothing.md#a-wrong-files-default-closes-an-id).
- `TestARemovedBankIsNotPaidFromAnotherTreasury` expects a rejection for a refusal. Nothing is paid in either.
- `TestAWalletsNewIDNeedsNoHistoryAfterARecovery` pays from the account, since no new id chooses the own balance.
- `TestAWalletPaysInTwoCallsAndCollectsInThree` holds only for a key that pays itself. Another test counts the third call.

`TestEachCommandFlagsAWalletsPaymentFromBeforeARecovery` now reconciles the tellers, as the runbook says. It passed only if a teller had not yet heard of the mark.
