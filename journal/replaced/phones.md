# Tests that sealed visits from TypeScript replaced

| test | pinned | now guarded by |
| --- | --- | --- |
| `ts/test/headstart.test.ts` | A frozen operator gets twice the last WebSocket's handshake | `lines.test.ts`: "a frozen operator costs a returning wallet four of its round trips" |
| "nothing goes to a node that greets in another operator's name" | The challenge names the operator | "nothing goes to a node that shows another operator's card", and `door.test.ts` |
| The counts of sockets in two tests of busy operators | One socket | The same tests count operators, and visits |
| `TestABrowserThatAsksHasItsChallengeBeforeItsHello`, and the vector of that reply | The query `challenge`, which is gone | `TestAVisitComesByPostThroughAProxy`, and the vectors of a visit's challenge |

The browser tests that patched `WebSocket` lose the same requests and answers through `e2e/testdata/tap.js`, and assert what they did.
The tests' shop names the first operator's page, since `request` now passes over one that is slow. `TestAShopsLinkLeadsToTheWalletOnAnyOperatorsPage` has the default.
