# Finding the tests that fail by chance

Two tests of `e2e/` failed in one run of the CI, and passed in the next runs by hand. The whole suite then passed on crowded cores, so plain repetition was no way to find more.

## The two

**The page skipped its check of funds.** It asked for a balance, and then checked whatever figure it showed, unless a write had outdated that. A write in the background, such as the withdrawal of an old payment, could end between the two. With collections running beside it, the form let 16 of 45 excessive payments through to the review. It now checks the read that it asked for, and let 0 of 53 through. The teller would have refused those payments, so no money was at risk.

A second cause gives the same screen. If the teller takes over 1.5 s to confirm an account, the page shows its balance as unsure, and rightly refuses nothing. The test now waits for that. The CI's log does not tell which of the two it met.

**The deepest mailbox seemed to vanish.** We first guessed at a shard that moved between loops, or a wrong merge. In truth it had not been found yet. A viewer's own desks are looked up, so the auditor saw 123 notes at once. Any other viewer gets the census, which has 10 ms for each report, and a busy machine spends those on waiting. With that time set to 0, the test failed 3 of 4 times, and 0 of 4 once it waited for the census. We left the census alone: more steps for each report would hold up a loop, or miss the 300 ms that a sibling waits.

## Delays find more than repetition does

A copy of the program got these, and ran the suite with 10 tests at once on 4 cores:

- 2% of a node's saves slept for up to 0.7 s.
- A transition's notes left about 0.12 s late, and 0.3 s in a second copy.
- The browser's requests slept for up to 40 ms, and 4% of them for up to 0.9 s.
- 8% of a test's steps in the browser slept for up to 2.5 s.

Plain shares failed 0 of 14 times. Fourteen delayed runs showed six tests that took something for granted, and [the list of changed tests](replaced/browser-4.md) has them. Three more failed while about 30 browser tests shared 8 cores. Those pages had heard from no operator for some time, which looks like a want of CPU. We did not follow that up.

One was a stop of all five operators that a slow node stretched past 0.3 s. We tried to have a roll call wait for the silent operators while all that had answered were stopping. That was not enough: with one node frozen for 0.7 s, three restarted operators still failed to resume in 3 of 4 runs. Probably the slow node answers before it has seen its own signal. The runbook promises nothing for such a stop, so the test stages it again.

## A full run on crowded cores

One full run shared its cores with other tests, and failed three steps. The next ran alone, and passed.

- The timed check saw the two desks that crash every 4 s save nothing for up to 75 s. Starved of CPU, opening a writer took 1 to 12 s, so the next crash came first. The code of the day before did the same on crowded cores. The test is unchanged, and the known issues have this.
- [The fuzzer's limit of 10 s](replaced/hostile-seeds.md) ended a simulation.
- A test retired a node that had not yet opened its disk. It now waits for that.

## A wallet that paid with a mailbox that had filled again

`TestTwoTreasuriesKeepTheirBooksWhileTheirDesksChange` failed once on quiet cores, with an order in doubt since its mailbox had no room for the verdict. That answer is right.
The test had the wallet collect once before it paid. By the code, the notes that waited at a desk could then fill the mailbox again. It now collects until none waits, so a clog can end sooner. Its checks are unchanged. A second reader later reproduced it, with a wait of 3 s before each such payment: the old test then failed 1 of 6 seeds with that very answer, and the new one none.

## The soak beside the fixes of outcomes and recoveries

| What | Runs | Failures |
| --- | --- | --- |
| All of `e2e`, seven times as the code changed, three of them with pauses | 2,952 | 3. One broke a rule of style, and two expected a take's old price. None was by chance. |
| All of `client` and `internal/node`, twice under the race detector | 1,670 | 0 |
| The 39 new or changed tests of `e2e`, at 24ebb93c | 1,170 | 0 |
| The 87 of `client` and `internal/node`, likewise, under the race detector | 1,155 | 1 |

That one was `TestAPackThatSeveralLoopsListCountsOnce`, which failed 5 of 64 runs alone. Each time the folder was larger than the figure.
The test stopped its node after the first pack, which can leave one that is stored and not listed. It now waits until every chain is archived, and the figure is exact, before it stops, and passed 128 of 128. Nobody else has read that change.
