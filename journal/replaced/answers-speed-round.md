# Tests that the fixes of misleading answers changed

| test | change | what guards its promise now |
| --- | --- | --- |
| `TestKnownTheFirstGuardedPaymentAfterARecoveryIsRefused` | Deleted, since its bug is fixed | `TestARecoveryChangesNoGuardsVerdictOnWhatItKept` |
| `TestAGuardFromBeforeARecoveryHasSeenNothing` | Renamed to end in `Since`. It also tells the teller the mark, and has one more order. | Itself |
| `TestTwoBrowsersDoNotMakeOneTakeTwice` | The notice also names offers. | Itself |
