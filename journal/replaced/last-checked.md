# A second reader's check of the tests that changed after 8f2b6c68

The reader wrote none of them, and read each diff against [the list of chance failures](browser-4.md) and [that of the stops](reboot-4.md). Both lists are true to the diffs.
No test function was deleted, and no seed, workload or timeout was changed. Two tests are looser, and three drop a detail.

| Test | Verdict |
| --- | --- |
| `TestAnyThreeRestartAfterAllStopAndTheirImagesVouchForNothing`, `TestAnyFourRebootAfterOneAndThenTheRestStop` | **Looser**, as their list says: a stop that leaves a node waiting is staged again. What the first asks of old images is unchanged. The simulator still allows one try, in `TestAnyThreeRestartAfterAllStopTogether` and `TestAnyFourReturnFromARebootOfAllIfOneStoppedFirst`. |
| `TestLiveFiguresShowEachViewerTheirShare` | Who sees what is checked as before. One late root no longer fails it. |
| `TestLivePageFollowsTheDemo` | It no longer checks the desk's number. |
| `TestTheBrowserClientClearsItsAdvicesAndHidesNoCredit` | The same 64 payments, each in a new wallet, and the same bound on transitions. The patience is now for 8 of them. |
| `TestWordsThatRecoverNothingSayWhy` | The same statuses and words, from a run that must now also blame the teller. A run that ends before it has asked is repeated, and its words go unchecked. |
| `TestCopiesOfVisitsPayNothingTwiceAndNothingThatWasRefused` | As strict. A saved payment that never comes fails the wait. |
| `TestLivePageShowsWhatACloseLeftUnchecked`, `TestAKilledDesksFolderPaysNothingAgainAfterARecovery`, `TestTheWalletPageShowsMoneyOnItsWayUntilItsDeskHasSwept`, and those that lose a page's payment | As strict. Each has gained a wait for a condition, and lost no check. |
| `TestRandomStopsAndImagesNeverLetAnOldImageVote` | The same seeds, steps and checks. Its last wait follows the stop's new limit. |
| The break "a stop does not wait for a move" | The same fault with a new catcher, and the old one still runs. Three other breaks follow a moved line or file. |
| The simulator's judge of the economy, and its oracle of images | Stricter. Two excuses are narrower, and a ticket's mark is followed too. |
| The swarm's snapshots | After a trusted start they skip a disk with a marked ticket, as they did one with any other mark. |
| `TestAGivenUpDiskIsFoundThoughItsEpochIsTheHighest`, and two pairs of tests of recoveries in `client/` | Shared set-ups, with the same steps. |
| `.ci/known-bugs`, `knownbugs/cases/lib.sh`, `promisecheck/local_test.go` | The order of the path, a byte that a Send now has, and more logs. No check has changed. |

The rest are new tests, moves and renames. The reader did not run the breaks.

## What the same reading found in the code

The first cure for a bank's ids that an outage had closed gave them a carry-over's rule: nothing closes the id, so a refusal needs no transition. That made two wrong answers, both shown on real processes.

- A service that a standby had replaced drafted a return, and on that draft refused the payout's settlement as "returned". The standby had settled it, and nothing was returned. That was 24 of 24 tries, against 0 of 24 before the cure.
- The rule went by the id's spelling. A desk's own payment under `nrreturn.` and a note's id was refused for a low balance, and its repeat was paid.

Only the closing of an id that has run out of time had to go. With just that, neither shows, and 8 of 8 returns still pass after an outage.
