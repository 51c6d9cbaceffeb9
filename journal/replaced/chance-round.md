# Tests changed with the cures of failures by chance

| Test | What changed | What guards its promise now |
| --- | --- | --- |
| `client.TestATallyMarksWhatAWalletCannotHaveSpent` | It waits for the forged return before it tallies. | The same test, with the same checks |
| The gateways of `internal/node`'s tests | They pass a hello on however late their node is. | `TestALostLinkResendsNothing` and `TestAGatewayGivesNoSignOfLifeWhileItsNodeIsSilentAndDeclinesWhenItIsDown` keep the real 100 ms. |
