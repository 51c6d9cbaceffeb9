# Checks replaced with the roster's banks and the farewell

| Was | It pinned | What guards its promise now |
| --- | --- | --- |
| `cash-out-stays-owed-to-the-bank.sh` | A bank that only one desk lists, which no other can know | `e2e.TestACashOutThroughTwoDesksLeavesTheTreasuryForGood` has the same amounts, with the bank in the roster, and tries to spend the money again. `client.TestWhatDesksOwedANewBankCountsAsPaidOut` does so with an older debt. |
| `superseded-apply-leaves-a-desk-leaving.sh`, `superseded-bequest-leaves-a-desk-leaving.sh` | Known bugs | `client.TestADeskWhoseRemovalIsSupersededGoesOn` |
| `old-apply-removes-a-desk-with-money.sh` | A known bug, with a program that is now refused | `client.TestNoWriterTakesMoneyWhileARemovalIsInDoubt`, and `TestADeskStandsStillFromItsFarewellOn` in the simulator |
