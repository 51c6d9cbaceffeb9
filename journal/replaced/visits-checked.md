# A check of the tests that sealed visits from TypeScript replaced

It covers [phones.md](phones.md), and was made by someone who wrote none of those changes. Two replacements were weaker, and are now as strict.

| replaced | verdict |
| --- | --- |
| `headstart.test.ts` | Weaker. It pinned the wait exactly, and the new test passed anything from four round trips to eight. It now fails at five. The 250 ms before a line is timed were pinned too, and no test names them now. They decide no outcome. |
| A node that greets in another operator's name | As strict. The note is refused, and no operator gets it. |
| The counts of sockets | As strict. One operator is tried, at most 9 times, and a busy one is not visited again. |
| `TestABrowserThatAsksHasItsChallengeBeforeItsHello` | Weaker. It also showed that each WebSocket gets its own challenge, which keeps a login from being replayed, and nodes still take WebSockets. `TestAGatewayServesBrowsers` now shows that. |
| The browser tests that patched `WebSocket` | As strict. They lose the same writes and answers, and keep their assertions. |

The changes for a full link and for datagrams list no replaced test, and their commits remove no earlier assertion.

## Tests that failed on a crowded machine

The failures' own output was lost. Each cause below was found by reading, made to happen by a delay, and is gone with its fix. No assertion changed.

| test | cause | fix |
| --- | --- | --- |
| `TestThroughAGateway/frame_too_large` | A gateway hung up a second after it had asked its node to say why. A slower node's reason never came. | That second begins once the reason is written. `TestAGatewayWaitsForASlowNodeToSayWhyAConnectionEnds` guards it. |
| `TestTheWalletPageSpendsTheMoneyOfTwoTreasuries` | The harness killed each process 3 minutes after its start, the second treasury's teller too. On two crowded cores the test took up to 164 s. | The 3 minutes count while the test waits for the process. |
| `TestTheWalletPageSettlesItsOwnDoubts` | The page withdraws a payment after a minute, and the test's outage takes about a third of that in timeouts alone. | The test keeps its payment from growing older than 30 s. `TestAnAbandonedPaymentIsPaidOnlyOnAFreshYes` guards the withdrawal. |

A gateway also turns a hello away while its node is 100 ms late. The nodes' tests now say hello again in that one case.
