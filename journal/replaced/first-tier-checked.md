# A second reader's check of the tests that the round changed

A model that wrote none of them read every change to a test, oracle, checker, break and CI script from 88e18374 to cef70323.
It ran one test and one break. All else is from reading.

## Eased or lost

| What changed | Verdict | Why |
| --- | --- | --- |
| The known misses in `swarm/known_test.go` | **Eased** | `one-slow-node/7` now misses its goal too, with 62.5 ms against 30.8. Seed 6 fell from 491 to 130 ms. The worst of `two-ailing` rose from 978 to 1,159 ms. No limit changed. The commit blames the ask, but no scene makes sealed visits, so the cause is not known. |
| `TestAStrangerWithAFullMailboxCannotFillATeller` | **Weaker, as the fix's cost** | Forged payments now have no bound, so that real ones are never dropped. It is a known issue. |
| `TestAReturningWalletSavesARoundTrip…` | **Weaker, as the fix's cost** | The round trip is gone. The 60 ms stay. |
| `TestInAnOutageOnlyAnIDThatNobodyElseHasIsRefused` | Was weaker, mended | The library's refusal was the bug. But no test was left of the command's refusal for a wallet, so one was added. |
| The phones of `node/visits_test.go` | Was weaker, mended | They overlooked a dial that ended after its ask, so two dials passed for one. |
| The gateways of the node's tests | A timing is eased | They wait for a late node. The two tests of silence keep the real 100 ms. |
| `losing`, in the client's tests | One implied check is lost | It marks a restore that the nodes have not noticed, as the runbook says. `recoverFromThreeLostDisks` still wants a mark unasked. |
| The oracle's `ForgetLives` | Looser, and harmless | It also forgets clean stops. Only scenes that restore the other disks or all of them call it. No author listed this. |

## As strict, or stricter

| What changed | Why |
| --- | --- |
| promisecheck's "outages refuse" | It excuses only a packet that it has kept back itself, where it excused every visit. |
| The economy's oracle, the benchmark's checker and the amounts of takes | They demand the exact cost, and that nothing follows a refusal or a saved cancel. Only takes have a guard, so offers lose no check. The books are compared in part only in a new kind of recovery. |
| The economy's recoveries of wallets | The workload gained a case, and lost none. |
| Marks by three operators | Each test expects the same afterwards, and two retries are gone. |
| The tests of banks' and payees' rows | Each wants the same balances. The deleted test read a warning that a refusal has replaced. TypeScript can no longer reach the case whose half was dropped. |
| `TestADeskIsRecoveredOnLowDisksAndConsumes` | It wants the new error, and the same balance. |
| The door's tests, misdated visits and the eavesdropper | They follow the ask, with the same seeds, limits and counts. The deleted test's rule is gone. |
| Six breaks with a new symptom | The patch and the catcher are the same, and a rule of the oracle still fails. |
| Four breaks of given-up copies, and "a guard lists no packs" | A second rule now finds the same fault. Each old scenario still runs. |
| Heartbeats, `--no-durable-counter`, protocol numbers, the releases' story and `.ci/run` | They follow the product. CI has one more upgrade, and no step less. |

## Failures by chance

Four tests needed a write to be saved in one try of 300 ms, one needed an offer to outlive 3 s, one assumed an order of delivery, and one needed a `Receive` within 5 s.
All now wait for the condition, and assert the same.

Two still need each step of a `Recover` to take under 5 s: `TestADeskIsRecoveredOnLowDisksAndConsumes` and `TestAStolenKeysOfferEndsOnceTheDisksHaveRoom`. Neither was seen to fail.

## Promises and limits

The promises lost one exception. The size of a file of payments is narrower, and a larger one is refused whole.
One new limit was a bug, and is now a known issue: a desk that has left cannot settle a late take.

Afterwards the lead traced the pinned scenes [to their commit](../first-tier-costs.md#the-simulators-pinned-scenes), and gave the two calls of `Recover` a wait. Nobody else has read that wait.
