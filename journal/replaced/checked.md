# An independent check of eased and replaced tests

A model that wrote none of these changes judged them. A verdict is by reading, unless it names a run.

## Since 31ef0d4c

| Change | Verdict |
| --- | --- |
| `commitChanges` keeps 1 MiB in flight (70720c11) | A lighter load, which stays. Four copies of the old form's first 32 transitions ran side by side under the race detector, on four cores. They failed 8 of 8 times on 31ef0d4c and 8 of 8 on 3d4dff04, all after 66 to 68 s. So it demanded 38 MB within one call's minute, which is a speed. The chains had reached 5 to 15, and 2 to 11 in the six newer runs that told. Only the newer code twice said "another operator is taking over the chain". The machine's load varied, so this shows that the failure is old, and cannot exclude a small slowdown. Alone, the whole old test passed on the newer code. |
| The tests' `Submit` repeats after a gap | It stays. It only prepares chains, and nothing promises that separate calls arrive in order. A gap at a single transition still fails. |
| `internal/sim/archive.go` | Stricter: it has two more faults. A cramped node's loan of 2 KiB follows the product's rule. |
| `TestAConversionTakesOutWhatDesksOwe` | Stricter. It still wants no record left but two, and checks both. |
| `TestAWipedReplicaNeedsNoArchiveForARecentNote` waits a second more | Stricter: without that, its break went uncaught. Run with the break, it fails. |
| `TestTheWaitForAVerdictIsAdmittedWhateverHoldsUpOrders`, and the standby's model | As strict. The first tests the queue instead of a price, and the second keeps its limits. |
| The economy's oracle, for wallets from before tellers | As strict: it demands the refusal where it demanded the recall. |
| promisecheck's handovers wait for `node ready` | As strict. The manual demands that step, and it must pass in time. |
| `TestANodeWithNoRoomForHistoryStillFreesTheNotesThatThatConsumed` fills the disk too | The same checks, of a narrower case. The case that it lost, a cramped node with a roomy disk, now has the opposite rule, and `TestACrampedNodeFetchesTheHistoryThatItMissed` checks that. |

## Between 871c664 and 31ef0d4c

| Change | Verdict |
| --- | --- |
| The page's tests wait for a balance (131c450e) | Looser, and **put back** in 23 places, since that bug is fixed. One wait stays: a recalled payment comes back by a later note. |
| The federation's test empties a clogged wallet first (0ba9e8a1) | Looser, and it cannot be put back while such a wallet's history lacks advices. `TestKnownOmittedCreditsAreMissingFromTheHistory` shows that bug. |
| Seeds 5280, 65720 and 1000 left the lists, and misses were pinned anew | No limit changed, but a pinned miss is an accepted failure. A seed that is drawn anew cannot be put back. Slow recovery remains a known issue. |
| The upgrade's trial allows 30 s, and stops all five together (018e8a0c) | Looser, as the product is: old and new nodes do not talk. It checks what the manual says. |
| There, a payment in doubt may come back | Looser. `fate` must say so, and the balances must add up to the cent. |
| The oracle and a vote for a dropped transition (dcff41da) | As strict: the vote must match the committed hash. |
| The oracle and rewritten notes (865081a0) | One more entry for each real rewrite. A note whose sends were all declined may still have none. |
| The oracle and a beaten entry (eb2f0e20) | Narrow enough: only inside the gap, and only with no vote for it. |
| The judge and a lone key's return (18dfc9cb) | Sound. The amount is still held to what that key paid that payee. |
| The judge and a foreign desk's return | Looser for one step. The sum of all money still judges it. |
| The full mailbox of c799391d | As strict. Only the set-up changed, which had not filled the mailbox. |
| Work counts 50 times (0accb637) | It drops a demand for speed, and so no longer tests the real threshold. The moves under faults are checked as before. |
| The call that a sibling took (60b5f498) | As strict. "Not ready" means that nothing was forwarded, and the first forwarded call must be in doubt. |
| The heir receives until empty (73be4aeb) | The same sums. Nothing promises both notes in one `receive`. |
| The demo's start, and the guide's count (b6d5c057, d4b717c5) | Longer waits for what has no promised time. The checks are the same. |
| The harness's clicks, and the live page's dash (0ff8b2cf, ae782c77) | As strict. Only a click that missed is repeated, and the figures must still rise. |
| `TestTheTellersGuide` names no roles (f665c4fe) | Looser, but either host may rightly take over. The guide's own `curl --fail` waits for one of the two roles. |
| The recall's race takes 400 ms (3310fb77) | No check changed. Close races are a quarter as frequent. |

## The outside cases

Each of the 17 scripts in [cases.md](cases.md) was compared with its guards, by the script's own description. Every guard exists, and 13 check the promise that is left. These four are weaker, and were not mended:

| Case | What its guard lacks |
| --- | --- |
| `desk-stalls-after-an-outage.sh` | Real nodes. Scripted ones decline for 3.5 s, where three were frozen for 8 s. It wants payments 1 s after, not 3 s. |
| `reboot-during-a-move-stops-a-shard.sh` | Real processes, and more than one shard. It does reach 20 steps of a move in three ways. |
| `long-line-of-heirs-strands-a-wallet.sh` | TypeScript's walk along 66 heirs. |
| `waiting-returns-keep-out-the-bounces.sh` | The heir's balance. The guards show only that the notes enter its full mailbox. |

## Old tests that failed by chance

| Test | Finding |
| --- | --- |
| `TestLargestTransition` | Traced. With the race detector and a tenth of a core, the 10 s in which a client must finish a large frame ran out, as a line of logging showed. That limit guards a node's memory, so both stay. |
| `TestPeersThatAreAllSlowAreSentEverything` | Its own schedule is fixed, so it cannot fail by chance. On 8 of 40 schedules, 1 to 4 pages are fetched. Those runs save as many notes as the others, so it is no collapse. Why is not traced. |
| The demo, the restart of any three, two tests of an outage, the amounts on each page, and the live link across a handover | Not reproduced: each passed three times, with all six on two cores of a crowded machine. |

**A way to find such races.** In a scratch copy, one in five calls of `link.Do` first slept for up to 150 ms, and each node's loop slept as long about twice a second.
