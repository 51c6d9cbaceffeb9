# The speed round's changed tests, read by a second reader

This covers `6949f1cd` to `64d1068c`, beside the files `*-speed-round.md`. The reader wrote none of the changes. The verdicts are from reading: no break and no scene was run.

## Eased

| change | verdict | listed before |
| --- | --- | --- |
| The pin `two-ailing/4 aim` | A new excused miss: 439 ms for 300. The scene's other seven seeds improved. Only eight were compared. | No |
| The pin `one-slow-node/6 goal` | Its excused miss grew from 130 to 319 ms, and that seed's aim from 315 to 319. Nothing explains it. | No |
| `TestTheRestingBriefsFitTheNodesOwnMemory` | It allows a sixth of the memory, where its forerunner allowed a tenth. But it measures the heap, and the old one multiplied a count by a guess. | Without the limit |
| The economy's demand "stuck" | In the runs with `Passes`, it excuses any expired offer while a list waits. The rule is only for a desk's, so it should ask for a stamp as `whyReleased` does. The other runs are as strict as before. | As a desk's only |
| The breaks "peers read a suspect copy", "a voter delivers outputs before it is judged" and "a voter admits writes before it is judged" | Each now takes out the eras too. So no test would notice the loss of one of these three rules alone. | Yes |
| The script of starved nodes | Its bug is fixed, and two simulated tests guard two causes. Nothing now starts starved nodes as processes. The script could have stayed as one that must pass. | Yes |

In the same pins, `one-slow-node/7 goal` and seed 4080 are no longer excused. Any change of timing redraws the seeds, so that shows no fix.

## As strict as before

- **The benchmark's audit,** which was not listed. Only part 0 audits. Each part first waits for a root that covers its own desks, and then all meet. So the one audit covers every desk's end, and a failure still fails that part.
- **`TestAVisitComesByPostThroughAProxy`,** which was not listed. Its proxy now reads a body while it answers, and no assertion changed. The test no longer shows how a wallet fares behind a Go proxy with the default setting, which can hang up on an early answer.
- **The three `TestKnown…` that were deleted** have plain tests with the same steps or more.
- **The tests that took old notes for new** keep their assertions. Most desks in `client` are now funded with `KeepNothing`, so they keep notes only from their next one.
- **The tests of pages' rests** follow a changed rule, with the same tolerance. The deleted test of two laggards had a rule that is gone. The test that stands for it bounds what the others send to both.
- **The script of the restored counter** shows what is left of its bug, and a unit test guards the rest.
- **The five renamed symptoms** each still name one demand of the oracle.
- **The rehooked breaks** still take out what they name. Those in `credit_test.go`, `list_test.go`, `money_test.go`, `reboots_test.go`, `sizes_test.go` and `tiers_test.go` were not listed.
  "Votes come without the mark" has a second edit, which its entry leaves out. That only undoes a new condition in `Unjudged`.
- **Not listed, and harmless:** the model in `race_test.go` answers a read of the head, and does not count it as a page. `share_test.go` moved into `shares_test.go`. A test in `guard.test.ts` has a new title. The slips' vectors gained one, which redrew the sealed bytes of those after it.

## New tests that could fail by chance

- `TestWordsThatAreInDoubtReplaceNoOthersInTheKeysFile` demanded status 4 of each try with a timeout of 1 s. A first read that runs out of time gives another. It should try again.
- `TestALateRepricingIsSavedIfAShareHasSoldOut` looked only once for its take's effect. It should wait for it.
- The takes in `trades_prolonging_test.go` must reach their teller within their 60 s. One such test took 9 s on two crowded cores.

`TestAWalletPassesOverDoorsThatCatchUpUnlessAllDo` tries until one visit is right, so it proves little. `TestAWalletKnocksAtADoorThatCatchesUpOnlyIfNoOtherServes` is exact.

## Open, with no test that is expected to fail

Of this round's known issues, only the stranger's messages and the repeat of a late repricing have one.
One run of the promise checker on starved cores timed out while it lost the archives in turn. Its cause was not found.

## Afterwards

The lead took the two cures for chance failures, and had "stuck" ask for a stamp. Nobody else has read those three changes. The other easings stand.
