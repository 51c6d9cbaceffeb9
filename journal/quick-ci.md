# A CI run of a quarter of an hour

`.ci/run` took 32 minutes on 32 cores, in two parts that ran in turn. The README's test command took an estimated 60 to 90 minutes on two.
The times below come from a machine that had other work throughout, so they are high and noisy.

## What changed

| change | gain |
| --- | --- |
| One build holds nearly all the deliberate breaks, and an environment variable picks one. | 16 minutes of CPU, against an estimated 250 |
| The known bugs' scripts run apart, by `.ci/known-bugs`. | 28 of 67 jobs, and no failure because a bug did not show |
| Packages with real nodes run once, under the race detector. The short tests run without it too. | One pass of `client` alone is 14 minutes of CPU. |
| One of the independent check's three runs is repeated untimed, and not all three. | Two runs on four cores |
| The simulator and the linter run at idle priority, beside the lanes. | The first part's ten minutes, less the build |

## Options that lost

**A table of each test's time,** to balance the shares. It would go stale with each new test. Small shares at the end of one queue
even out the lanes with no table. Only `TestInstallGuide` needs a step of its own: with nothing cached it took 474 s, and the next test 84 s.

**A process for each test.** That balances best, but some tests must run alone, and only a test program knows which.

**Eight tests of `e2e` at once on a lane.** The guess was that they mostly wait. They kept all four cores busy, and 327 took 12 minutes. It is six now.

**All computing at idle priority.** Go's fuzzer gives each input 10 s. At the lowest priority on a full machine, an input of 0.3 s ran out
of that. So whatever has a clock gets a lane, and that includes the fuzzer, the store's tests and the breaks.

**A larger `GOGC` for the scenes.** At 400 they took 15% less CPU, and 8.8 GB in place of 3.6.

## Tests that failed by chance

Eight at a time on four crowded cores, one of the 327 failed. It read a notice on the wallet's page as soon as another part had been drawn.
Two of the client's tests filled a mailbox until a send failed, and a timeout of 300 ms also ended that. Each now waits for what it means.

## The whole run

It took 669 s on 32 quiet cores, from a clean clone, with the dependencies compiled. Beside other work, at a load average of 100 to 200, it took 1,287 s, since the simulator's seeds then wait at idle priority.
