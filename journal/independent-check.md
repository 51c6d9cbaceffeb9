# Earlier runs of the independent check

These are the runs of [the independent check](../promisecheck/README.md). The early ones used fewer checks, and the first 450 s of the hosts' plan.

## A burst was reported as an outage, at commit `9d8cc21`

The 29 earlier checks passed on ten hosts: 454,501 notes offered, 425,040 acknowledged, and a longest stall of 2.7 s.

The first burst broke the new check **busy is not an outage**. Of 1,000,000 notes, 668,973 were saved, 162,077 ended as busy, 28,867 timed out with another error, and the
rest matched `ErrUnreachable`, at 22 of the 32 clients. Those notes had timed out in a queue before any operator said "busy". One fix would be to call every operator that answers
pings busy, but then a desk would call a stuck network healthy. So a timeout is busy only if an operator has served that client since the call began.
The next burst had 698,024 saved, 301,976 busy, and no other error.

That was only half of it. On ten hosts, where the load has four cores, 16 clients still blamed the operators, and so did 2 on 15 machines at `85d4d60`. All other checks passed in both.
Those clients had thousands of notes waiting, ran hundreds of milliseconds late, and had often never sent the note. Judging by the mean lateness of timers left 2 clients wrong, since punctual timers dilute a long stall.
Since `3dba7c1`, one timer that is 200 ms late, or a long queue at an operator that is heard from, makes the timeout busy, unless an operator has said that it cannot serve.
The clients are still slow in such a burst: with two or three cores they saved 117,334 and 209,623 of the million.

| run | acknowledged | longest stall | verdict |
| --- | --- | --- | --- |
| ten hosts, `c93dff8` | 525,983 of 566,097 | 4.1 s | All 41 pass |
| 15 machines, `ec85eb4` | 1,371,702 of 1,504,510 | 2.7 s | All 41 pass |

## The new faults bite

A node built with the break "a mark alone proves a disk" failed 19 checks in a local run that began with the replayed image: 279 writes or roots were answered
wrongly in an outage, and 90 notes were never consumed. With `KeepUnhandled` off, the market's software missed 76 deals in 10 s.

## One machine, at commit `7ba6ae7`

All three runs of `hosts`, with power cuts and slow disks, on 8 cores of one virtual machine that was busy with other work.
Three passes do not rule out a rare fault.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| verdict | All 29 checks pass | All 29 checks pass | All 29 checks pass |
| notes offered | 454,488 | 454,500 | 454,500 |
| acknowledged | 426,365 | 426,740 | 426,220 |
| of those, lost, or consumed or paid twice | 0 | 0 | 0 |
| longest stall, outside the outages and their allowances, and apart from desks with twins | 1.5 s | 3.1 s | 1.4 s |
| takeover, median and worst | 0.1 and 1.4 s | 0.1 and 1.6 s | 0.1 and 0.8 s |
| wallets' first sends that failed, of about 280,600 | **26** | 0 | 0 |
| wallets' first sends that were saved after more than 2 s | 301 | 72 | 34 |

The last three rows leave out what began from 1 s before an outage to 2 s after it. A takeover is timed from opening a twin to its
first signature, and each run has 198.

**A send can time out although there is a majority**, and no check forbids it. In run 1, 26 sends begun within a second ended in doubt
after 6 s, as two operators went from very slow disks to losing 25% of their packets. The 21 that were repeated were saved.
Every send that took over 2 s, and the stall of 3.1 s, also began within 4 s of that change.

## Separate machines, at commit `ff050bb`

Five operators on virtual machines with 2 cores each, and `remote --for 290s --rate 3000` on 4 cores.
That run had eight desks, and 21 of today's 29 checks.

| | |
| --- | --- |
| power cuts, with unsynced writes lost | One operator; two, three times; all five, twice, once on slow disks and with every write counter deleted |
| links | Cut 2 from 3, both ways and each way alone; cut 2, 2 and 1; 3% loss on three; 25% loss with reordering on two |
| others | Two paused; two disks at 30 operations a second; a wiped disk and an old one at once |
| notes | 870,143 offered, 764,741 acknowledged, none of those lost, and none consumed or paid twice |
| longest stall | 1.3 s, outside the outages and their allowances |
| verdict | Every check passes but one: **twins' refusals are final** is broken 97 times |

At that commit, a twin that had no majority, or had been fenced, reported a repeated payment as refused although the earlier writer
had paid it. Such a writer now [answers in doubt](../docs/wallets.md#the-go-client). The runs on one machine pass that check.

## On two cores

At `84f4629` the local check failed once, while it shared two cores with the end-to-end tests. For about a minute its client heard nothing in time from an
operator that was up, and three desks saved nothing for 29 to 53 s. No promise about notes or money was broken. Alone on two cores it passed six runs of six.

The likely cause is the machine's scheduler: every detached node has a session of its own, Linux shares CPU between sessions, and the check's client
shares one session with all other tests. That was not confirmed by a trace. The test is unchanged, and the test command now runs one package at a time.
