# Five cures of stalls had no test of their own

**Found by** a model that read the project's records. Only random seeds held them, and seeds are drawn anew by any change of timing.

Each has a test, which was seen to fail with its cure taken out.

| cure | test |
| --- | --- |
| A catch-up waits for only so many chains | `TestAWipedNodeWaitsForOnlySoManyChainsAtOnce` |
| A counter that is a moment ahead does not show a later writer | `TestAWriterGetsPastADeadOneWhoseClockWasALittleAhead` |
| The least credit shrinks for a very late peer | `TestTheLeastCreditShrinksForAPeerThatIsVeryLate` |
| Notes for a busy sibling are declined on the spot | `TestNotesForABusySiblingAreDeclinedWithoutTroublingIt` |
| A writer does not flee from its own load | `TestAWriterDoesNotFleeFromItsOwnLoad` |
