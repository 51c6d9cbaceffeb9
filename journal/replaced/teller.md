# Tests that changed when treasuries got tellers

| test | what it pinned | what guards its promise now |
| --- | --- | --- |
| `TestLeavingGuardsTheMoney` | A desk cannot leave while it owes wallets. | Desks owe wallets nothing. The test keeps a balance for the refusal, and checks that a wallet still spends what the abandoned desk paid it. |
| `TestATotalNeedsEveryDeskAndCountsDebts` | The total adds the desks' debts. | `TestATotalNeedsEveryDeskAndTeller` has the same figures, from the tellers. `TestATotalShowsWhatIsOnItsWayToATellerAndFromOne` is new. |
| `TestATotalFallsByAPayoutAndSurvivesAHandOver` | The wallets' money is on its way during a hand-over, in one of four notes. | The same test: that money stays in the total, and the hand-over is two notes. |
| `TestOutputsArriveAfterTheDeskIsKilled` | The paid note itself reaches a wallet. | The same test, with a desk as the payee. |
| `TestCommandsGoThroughADeskAndAStandbyPaysNothingTwice` | A payment to a new wallet is `waiting`. | The same test: it is `unclaimed`. |
| `TestTheWalkthrough` | A wallet's direct note to a desk that lists it. | The page now has wages, a purchase with both desks stopped, and a total with `--expect`. |
| The demo's own checks | Each note is consumed once, and wallets' own balances add up. | Each payment arrives once, by its `Ref`, and the tellers' disclosures add up. |
| `BenchmarkTakeover` | A desk's deposits. | A real teller's orders, with 250,000 accounts. |
