# A second reading of the tests in commands.md, and those changed for a bank's payments

The replacements in [commands.md](commands.md) are as strict, and ease no limit, timing or seed. `TestSoftwareThatNeverSetsTheBookmarkIsWarned` sends four notes and not seven, since the last three only made the loss that is gone.

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `TestANewBankCannotSpendWhatItWasPaid` | The bank pays with a network file that lists no tellers, since the library now refuses otherwise. | It still wants the shop to return the payment. `TestNeitherLibraryLetsABankPayFromItsOwnBalance` wants the refusal. |
| `TestACashOutOfTwoDesksWagesLeavesTheTreasuryForGood` | `pay --from own` ends with status 3 and closes its id, as any refusal does. It ended with 2. | It wants the same advice, and the same balances. |
| `TestARepeatedRefusalKeepsItsCodeAlsoAfterARestart` | It is renamed, and also asks a standby. | It only gains steps. |
