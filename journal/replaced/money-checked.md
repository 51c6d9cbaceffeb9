# A check of the tests replaced with the last losses, cheaper clients and trades

None of these changes is the checker's own. Each verdict comes from the old and the new text of the test.

## [The last losses](losses.md)

| Test | Verdict |
| --- | --- |
| The lost hand-over | Stricter. A folder alone still stops. It now also refuses a second hand-over, and checks the heir's suspense and the close, for a waiting and a consumed estate. |
| The two tests of the clock | Stricter. They expect the same times, and an answer from before the jump must now leave the time unsure. |
| The vectors of bookings | As strict. Every name is still there, and three are new. |
| The forger whose money is on its way | As strict on the ended close and its report. The waiting close exits with 4 and not 1, which is the rule that changed. It must still name that desk, and no other. |
| The live page's early fault | As strict. Only the way of making the fault changed. |

With the five fixes reverted together, each of their seven new Go tests fails. The guard's test in TypeScript was not run that way.

| Fix | What fails without it |
| --- | --- |
| Sweeps and hand-overs | A hand-over goes through without the heir's rows. The sweep is owed twice, and the close is disputed. |
| Write-offs | The close never names the amount. |
| Guards | Both orders are paid where they must be refused. |
| A stopped key's messages | The message is saved. |
| A leaver's payout | The heir gets no note. |

## [Cheaper clients](cheap-clients.md)

The tests of signers' tables assert the same, and still fail if no table is made. The count of profiles is still exact.

## Trades

| Test | Verdict |
| --- | --- |
| The two vectors of unknown values | As strict. Both must still be refused, with the same class of error. |
| Each kind in its kind of note | As strict for every older slip. It does not assert that an offer or a take opens in the other kind. |
| Cashing out | The rounds are the same, but those orders no longer try guards. All other orders do, and both breaks of guards keep their symptoms. |
| The breaks of tellers' rules | Nine changed, and not eight. Each keeps its name and its symptom. They were read, and not run. |
