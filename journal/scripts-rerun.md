# The testers' 293 scripts, run again after many loops, sealed visits and trades

All ran unchanged at `8f2b6c68`, ten or more at once on eight cores of a crowded machine. Each had its own network, processes and `/dev/shm`.
None showed a new loss or wrong answer. Scripts named `lead-…` were left out, as their runner does, and no control was run.

| Outcome | Scripts |
| --- | --- |
| Pass unchanged | 211. Nine of them [tested nothing](#passes-that-tested-nothing), and pass once adapted. |
| Pass unchanged when alone | 1 |
| Pass once their harness is adapted | 53 |
| Pin a replaced rule, and pass once they follow the new one | 7 |
| Pin a replaced rule, and were not adapted | 14 |
| Fail, as known issues | 7 |

The adapted copies keep each script's limits and workload. Nobody else has checked them, and they were not run against the releases that had their bugs.
The tests named below exist, but were not run for this entry.

## Known issues

| Script | Where it is listed |
| --- | --- |
| `restored-durable-counter-loses-a-saved-payment` | Limits: "A disk that is restored together with its durable counter passes for current." |
| `three-old-disks-resume-unnoticed` | Limits: "Three restored disks that are rebooted look like a power cut" |
| `junk-keeps-the-page-from-listing-a-payment` | Limits: "Behind a gigabyte of junk, the wallet page lists a new payment late." |
| `one-absent-operator-freezes-writes`, `dead-node-blocks-a-cold-start` | Known issues: "After three operators lose power, or all reboot together, writes need all five, and every node that held data." |
| `wide-accounts-make-others-payments-busy` | Known issues: "On starved machines, a customer with very many desks can make others' payments 'busy'" |
| `clients-miss-the-one-good-operator` | Known issues: "A call can time out when only one operator reaches a majority". Of its 263 failed calls, 32 came after the links were back, on crowded cores. It was not run alone. |

## Replaced rules

These pass once they follow the new rule.

| Script | The change | Entry, and its test |
| --- | --- | --- |
| `fast-clock-drops-rows-from-daily-statements`, `fast-clock-stops-daily-limits-from-resetting` | The nodes' clocks pass the days too, with 10 s to settle. | [clocks](replaced/clocks.md): `TestAPeriodIsProvisionalUntilSomethingLaterIsSaved`, `TestADailyLimitGoesByTheNetworksDays` |
| `full-wallet-never-learns-that-it-paid` | The wallet runs `receive` before it repeats. | [wallets-guess-nothing](replaced/wallets-guess-nothing.md): `TestAnOrderOfAFullMailboxIsInDoubtUntilThereIsRoom` |
| `wallet-with-money-is-refused-for-good` | It names the second treasury by `--from`. | The same: `TestTheCallerNamesTheSourceAndBalancesNeverChoose` |
| `heir-at-its-asset-limit-loses-the-balance` | The 500 GOLD may be in suspense, and are. | [cases](replaced/cases.md): `TestAnHeirAtItsLimitKeepsAnEstateInSuspense` |
| `locked-wallet-leaves-its-key-on-disk` | It presses no **Collect**. | The same: `TestNoFileOfTheBrowserHoldsTheKey` |
| `desk-stalls-after-an-outage` | The payer is a lone key. | The same: `TestADeskPaysAgainRightAfterAnOutage` |

These give no verdict. [cases](replaced/cases.md) lists each with the rule that went.

| Script | Its test |
| --- | --- |
| `cash-out-stays-owed-to-the-bank` | `TestACashOutOfTwoDesksWagesLeavesTheTreasuryForGood` |
| `old-wallet-destroys-a-payment` | `TestAClientOfAnotherVersionIsToldWhichSideToUpgrade` |
| `two-treasuries-strand-a-wallet` | `TestTheWalletPageSpendsTheMoneyOfTwoTreasuries` |
| `wallet-speaks-as-a-desk` | `TestOnlyAMemberPaysInAnothersName` |
| `heir-keeps-a-wallets-refund` | `TestAWalletGetsBackWhatAClosedDeskPassedToAnother` |
| `paying-a-future-desk-blocks-leaving`, `payment-before-joining-is-counted-twice` | `TestAPaymentToADeskThatJoinsLaterLeavesNoDebt` |
| `wallets-refusal-of-a-leavers-payment-is-lost` | `TestADeskThatHasLeftRecallsAPaymentForItsHeir` |
| `waiting-returns-keep-out-the-bounces` | `TestAFullMailboxTakesItsOwnAccountsBouncesAndNoStrangers` |
| `long-line-of-heirs-strands-a-wallet` | `TestMoneyFollowsALongLineOfHeirs` |
| `reboot-during-a-move-stops-a-shard` | `TestACleanRebootAtAnyStepOfAMoveNeedsNoOtherOperator` |
| `fate-calls-an-unmade-payment-returned`, `fate-of-a-repeated-payment-is-wrong` | `TestTheBrowserClientGuessesNoFate` |
| `listed-desk-vouches-for-a-payer` | `ts/test/draft.test.ts` |

## Harnesses that no longer fit

All pass with the change. A long name is cut to its first words.

| The change | Scripts |
| --- | --- |
| Their own client speaks version 4: its hello, a `Send`'s flags, and two more fields of a `Submit`. `declined-bytes` also lacked a byte of a `Claim`. | `guards-miss`, `backdated-notes`, `empty-websocket`, `idle-admin`, `renewed-token`, `unread-fetches`, `websocket-pings`, `many-assets`, `returned-refund`, `takeover-fills`, `late-announcement`, `messages-evict`, `fetch-cursor`, `standby-times-out`, `chain-reads`, `declined-bytes`, `own-heir`, `slow-readers`, `stalled-frames`, `wide-accounts-stop`, `new-holder`, `crash-looks`, `large-note` |
| No `--no-bookmark` | The three `recovered-teller…`, `cleanly-stopped`, `consumed-notes`, `damaged-store-doubles`, `disks-replaced`, `empty-mailbox`, `full-disk-never`, `one-token`, `one-unhandled`, `replaced-node-is-ready`, `rotten-object`, `waiting-payments-stop`, `proxys-404` |
| A key pays `--from own`. | `recover-after-an-outage`, `strangers-close` (and version 4), `one-slow-disk`, `full-mailbox-starves` |
| TypeScript gets `fetch` for `dial`. | `settle-hides`, `slow-line-starves` (and version 4) |
| The altered program's patch follows code that moved. The bank's return rides on a message, since a bank may not `pay`. | `anyone-learns`, `desks-thief`, `partial-return`, `removed-banks-key` |
| A refused recall says "final" for "claimed". | `cleared-payments` |
| The count of unkept notes is gone, so the standby must list the order. | `junk-evicts-kept` |
| It waits for a vote, as [before](replaced/rerun-scripts.md). | `shared-runtime-folder-lets` |
| The wiped operators get empty buckets, as [before](replaced/history-round.md). | `seat-sign` |
| It uses a Prometheus that can discover pods. | `pods-that-cannot-start` |

## Passes that tested nothing

A pass can hide a harness that no longer fits. These were found by reading the verdicts, and by logging the steps that failed in a second pass. There may be more.
In particular, scripts that slow or cut only TCP were not checked for visits that pass by UDP.

| Script | Why its trigger was lost |
| --- | --- |
| `cut-off-node-takes-a-revoked-token` | Its client was turned away for its version, and not for its token. |
| `failed-fsync-at-start-is-forgotten` | It gave `--amount` twice, which is now an error. |
| `network-file-link-is-replaced`, `untrusting-wallet-strands-wages` | Their edited network file kept its tellers, and was refused. |
| `forger-stalls-a-desk`, `full-mailboxes-block-a-desk`, `redemption-pins-a-desk` | They did not pay from the key's own balance. The first sent 0 payments, and now sends 98,616. The second's desk made 4 transitions, and now makes 17,424. |
| `payments-fill-full-disks`, `closed-mailbox-fills-and-swallows-payments` | Their payer's treasury had no tellers. It is now a lone key. |

Two more pass by a side door. `replaced-pod-counts-as-a-power-cut` accepts the guide's warning, and is a known issue. `total-balances-while-money-is-forged` accepts a total that fails, and is [replaced](replaced/books.md).

## Crowding

A second pass took 250 of the 272 that pass, with the adapted copies: 210 at `446b6335`, at load averages up to 450, and 40 at `85fec154`.
The scripts that follow missed once in either pass, and passed on quieter cores. Those of the first three rows had the cores to themselves.

| Script | What happened |
| --- | --- |
| `first-archiving-fills-the-disks-and-sticks`, `backdated-notes` | The history was not written in time. |
| `chain-reads`, `strangers-close` | A median of 2.1 s, and a slowest payment of 3.2 s. Alone they took 48 ms and 632 ms. The first still had its old client then. |
| `disks-replaced` | A node was not ready in 50 s, and began with 8 of 9 shards current. Its logs were not kept. It passed twice afterwards. |
| `full-mailbox-loses-history` | After 20 s, 73 of 1,000 returned cents had not reached the desk, whose small mailbox takes a part at a time. Six copies with a longer wait were whole after 11 to 17 s. The run that missed could not be followed further. |
| `forger-stalls-a-desk` | One of the desk's two payments ended in doubt. |
| `messages-evict`, `damaged-copy`, `node-outgrows`, `full-mailboxes-block`, `waiting-payments-keep`, `interrupted-payout`, `crash-looks` | Their set-up failed, so they gave no verdict. |

## The project's own known bugs

`knownbugs/run` at `446b6335`, with its client repaired, showed 19 of its 24 bugs, with every steady one among them. Three races did not show, and two gave no verdict. Four tests of the charts passed, and the fifth after the second repair.
It needed two repairs. Its small client sent no flags with a `Send`, so `strangers-fill-the-assets` passed with its bug still open.
And `.ci/known-bugs` found Debian's Prometheus first, which left one test of the charts with no verdict.
