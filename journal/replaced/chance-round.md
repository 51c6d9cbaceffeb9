# Tests changed with the cures of failures by chance

| Test | What changed | What guards its promise now |
| --- | --- | --- |
| `client.TestATallyMarksWhatAWalletCannotHaveSpent` | It waits for the forged return before it tallies. | The same test, with the same checks |
| The gateways of `internal/node`'s tests | They pass a hello on however late their node is. | `TestALostLinkResendsNothing` and `TestAGatewayGivesNoSignOfLifeWhileItsNodeIsSilentAndDeclinesWhenItIsDown` keep the real 100 ms. |
| `pool.TestAWriteAtANodeThatWasNeverHeardMovesOnAndStaysInDoubt` | No write goes to such a node now. | `TestAWriteWaitsForANodeThatHasAnsweredAndCanStillBeRefused`, with the same limit on time, wants a refusal. |
| `door.TestAWalletAsksMoreOftenTheMoreItsCardFails` | Deleted, since a wallet always asks. | `TestAReturningWalletsNoteIsRefusedWhileItsOperatorIsFrozenOrDown` |
| `door.TestAWalletThatReturnsDailyNeverAsksAndSignsOnceADay` | It asks in each visit. | `TestAWalletThatReturnsDailyKeepsItsPassAndSignsOnceADay`, with the same count of signatures |
| `traps.TestAReturningWalletSavesARoundTripAndPassesAFrozenOperator` | That round trip is the fix's cost. | `TestAReturningWalletPassesAFrozenOperator` keeps the 60 ms. |
| The simulator's tests of misdated visits | An ask corrects a wrong clock, so the time that the door shows is altered instead. | The same tests, seeds and breaks |
| `node.TestAWalletReturnsWithItsPassAndGetsPastARestart`, `TestAWritersStateKeepsItsWalletsPasses` | They look at what follows the ask. A restart now costs no second dial. | The same tests |
| `e2e.TestCopiesOfVisitsPayNothingTwiceAndNothingThatWasRefused` | Its eavesdropper passes the ask on, and holds the knock. | The same test |
| promisecheck's "outages refuse" | It no longer excuses a regular, unless the check has kept its packet back. | A doctored record, "a visit in doubt" |
| `e2e.TestReceiveDoesNotTellOfARepeatAsASecondPayment` | It waits for the repeat's answer before it receives. | The same checks |
| `losing`, in `client/astray_test.go` | If the nodes have not noticed a restore, it marks the recovery. | The same tests. `recoverFromThreeLostDisks` still demands that nodes which recover tell of it unasked. |
| `client.TestAWalletBuysFromADeskThatIsOffline`, `e2e.TestTheWalletPageBuysAtADesksPrice` | Their amounts follow the rule that a taker pays only for whole units. | The same checks |
