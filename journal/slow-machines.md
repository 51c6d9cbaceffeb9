# What a slow machine showed

At `c89f872` four tests of `internal/node` failed under the race detector, while all packages ran at once. To find their causes and
their kin, the test programs were run with and without the race detector on one or two cores, beside two to eight busy loops.
The machine had other work throughout, so all times here are noisy.

## Faults of the product

**Copies of a transition kept the links slow.** `TestLargestTransition` ended with "busy" after 222 s. The first guess was plain starvation,
but alone on one core it passed in 23 s, and on 32 busy ones it failed after 143 s. A trace of large messages showed why. A leader does not
send a certificate to a peer that is a second behind. That peer holds the 5 MiB transition, takes its tail for stranded, and asks all four
others for the chain. Each sent the transition whole. That put more peers behind, and they asked too, about once a second.

A question now names the asker's last entry by number and hash, and a page leaves out what the asker holds. Promises use the same page.
After that the test took 4 to 10 s in 17 runs of 17, eight of them on two cores beside three busy loops.
`TestAReplicaIsNotSentTheTransitionThatItHolds` keeps the rule. Asking only for summaries would have been the smaller change, but one whole copy
would still follow, and another with each promise. It was not built.

The trace also showed outputs being sent again, by the owner and its stand-ins, when their first attempt took over 3 s. That is unchanged.
With a tenth of one core for all five nodes, under the race detector, the test still fails: its own request is never admitted,
or takes longer than the 10 s that a node allows for a frame.

**A sync that failed in the background left the write counter in place.** Only a round's sync emptied it. On a slow machine a checkpoint
met the failing disk first, and the next start took the disk for proven. Any I/O error that stops a node now empties the counter.

## Tests that assumed a speed

| test | what it assumed | now |
| --- | --- | --- |
| `TestOpenRequests` | 1,024 reads are admitted within 200 ms. "Busy" is the right answer to those that are not. | Pings stay open while the disk hangs. A second test has all 1,024 reads end in "no majority". |
| `TestANodeThatWaitsForItsDisk…` | 16 MiB arrive within 700 ms. It also read one frame of replies for each flood. | One request that is larger than the queue. Its refusal must name the disk. |
| `TestOverloadPushesBack` | The whole test takes under a minute. | The minute is for each read or write, and the test runs alone. |
| Calls that expect a refusal | They are admitted within 200 ms. | A call that was turned away unread is made again. |
| `TestSendersSpreadToANewNode…` | The whole process uses under half a core. | Its nodes have CPU clocks of their own. |
| Five tests of the client's retries | A second holds several attempts. | They run on a virtual clock. |
| `TestOverdraftsDoNotStarveFollow` | 2,000 notes are opened within 10 s. | 10 s, or ten times as long as it took to send them. |
| `TestRateOfAToken` | More than five calls are answered in a second. | Twenty go at once, and the refusal must be for the rate. |
| Two tests of a waiting fetch | No hedge's copy of an earlier note comes late. | They wait on a mailbox that nothing was sent to. |
| The browser's waits | No question meets a reload. | The new page is read. |
| `TestInstallGuide` | Two builds take under 6 minutes. | It has time for the compiler besides. |

## What is left

The local `promisecheck` passed on two cores beside two busy loops. On two cores that it shared with a second run of itself and much other work,
it had not ended after ten minutes, and was stopped. Its nodes were well. Its stacks showed about 150 writers queued to open a page of notes.
The check starts a new writer for some desks every 4 s, and a writer opens the whole of its page even once it has crashed or been fenced.
So the likely cause is that the newest writer never got to its first transition before the next replaced it.
Ending that work when its writer stops is the next thing to try.

## The order of the CI run

Work that only computes runs all at once, and then the fuzzer alone. The packages with real nodes run one at a time, in two lines
with half the cores each: one with the race detector and one without. On fewer than 16 cores every step runs in turn.
