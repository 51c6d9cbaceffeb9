# Nine tests failed by chance

**Found by** a model that ran single tests hundreds of times, and scratch builds that made one step late. CI had refused four of eight submissions for them.
[The earlier search](../chance-failures.md) had cured four of the nine. These are the other five.

| test | cause | fix | guarded by |
| --- | --- | --- | --- |
| `TestTheBrowserClientClearsItsAdvicesAndHidesNoCredit` | A node ends a page before a note that may not be on a majority yet. The browser's clearing committed at each page's end, so a page of 16 and one of 1 made two transitions. | A clearing leaves a rest of under 16 advices. | "a clearing makes no transition for a few advices", in `ts/test/collector.test.ts` |
| `TestLivePageOfAnOperatorThatLostItsDiskGivesOnlyTrueDepthsUnmarked` | A census that was cut after its 10 ms passed for a whole one, so the page said that no note waits. | An empty list is a count only once the census has made a lap since the node caught up. | `TestACensusThatIsCutShortIsNoCount` |
| `TestATallyMarksWhatAWalletCannotHaveSpent` | It tallied just after the commit of a return, which is delivered a moment later. | It waits for the return. | The same checks |
| `TestMoreGatewaysGiveATokenNoMore` | A gateway rightly turns a hello away while its node is 100 ms late, and the test wants another refusal. | Every test's gateway bears a late node, but for the two tests of a silent one. | The same checks |
| `TestWipedOperatorDoesNotMakeAMajority` | A returning wallet's write left in its first packet. | [Every visit asks first.](doubt-in-an-outage.md) Over UDP that was so already. | That test |

The first was forced with a build whose clearing waits 0.4 s and whose pages end after 16 notes. It then failed 4 of 4 runs with CI's very message, and 0 of 4 with the fix.

## What later searches found

A scratch build delivered each transition's notes 0.2 s late, gave a census 0.1 ms, and held the browser's requests for up to 40 ms, and 4% of them for up to 0.7 s. All 427 tests of `e2e` ran once on it.
One failed: `TestReceiveDoesNotTellOfARepeatAsASecondPayment` received before the teller had answered the repeat. It now waits for that answer.

`client.TestAMemberWhoseWholeChainIsLostHearsItsBank` failed 2 of 33 plain runs, four at a time. Its harness restores each operator's first node, and took for granted that the second nodes notice.
They save a peer's stamp only with writes of their own, so sometimes they cannot, as the runbook says. The harness of all such tests now marks the recovery then, which is the runbook's step.

Two tests of `e2e/reboots_test.go` [stage a joint stop again](../replaced/browser-4.md) if a node was over 0.3 s late. In 72 runs, six at a time on three cores, neither had to, so that hides no frequent fault.
It stays. The runbook promises nothing for a later node, no test can keep a process from being held up, and to widen the window would change which operators must return. The simulator tests these stops with no second try.
