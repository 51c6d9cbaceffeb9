# Tests that the fixes of misleading answers changed

| test | change | what guards its promise now |
| --- | --- | --- |
| `TestKnownTheFirstGuardedPaymentAfterARecoveryIsRefused` | Deleted, since its bug is fixed | `TestARecoveryChangesNoGuardsVerdictOnWhatItKept` |
| `TestAGuardFromBeforeARecoveryHasSeenNothing` | Renamed to end in `Since`. It also tells the teller the mark, and has one more order. | Itself |
| `TestTwoBrowsersDoNotMakeOneTakeTwice` | The notice also names offers. | Itself |
| `jammedMarket` | Its second half is now `jam`, unchanged. | Its tests |
| The economy | Wallets guard some offers. In the runs with `Passes`, a desk's expired offer is kept while a list waits, and some passes lack their prices. The tests of `internal/money` take it that no money is on its way. | The oracle's new demands, and their breaks |
| Five breaks of trades and words | The guards of offers redrew the seeds, so another demand of the oracle catches each first. | Themselves |
| The break "such an offer goes back when its note comes again" | Its patch follows the line's new end. | Itself |
