# A takeover took a round trip for each archived block

**Found by** promisecheck in CI: "twins do not lock a chain". Two desks that get a new twin every 4 s committed nothing for up to 51 s, during the run's last fault.

**Wrong guess.** Its first sighting was put down to a starved host. It then failed in the same place on another machine. The fault, lost archives, was not the cause either. It is merely the last.

**Cause.** Each pass archives a quiet chain as one small block, and a page from the archive held one block. A trace of one desk showed about 15 transitions a page, at 100 ms each on saturated cores.
So a takeover from the key grew with the chain's age, and in the run's fifth minute it passed 4 s. Each twin was then fenced before it had committed. The run had grown longer, since its drills now wait for whole copies.
A profile showed no other culprit.

**Fix.** A read that begins where its connection's last page ended gets four times as many blocks, up to 64, as far as they come within a sixth of the time after which a call is in doubt.

A model testing this slowed a quick bucket to 1.2 s a read. The pages under way then held every place for 10 s. So a page also stops growing once that sixth has passed (`TestAPageJoinsNoBlocksOnceTheArchiveHasMadeItLate`).

| other option | why not |
| --- | --- |
| Always join blocks | A lookup of one transition would pay for 64 reads, and a slow bucket would pass for hung. |
| Let the request say how far it will read | It changes the protocol, and does nothing for released clients. |
| More cores for the test | That eases it. |

**Result.** Time from a twin's start to the end of its catch-up, during that fault, in runs that shared the machine with other work:

| cores | before | after |
| --- | --- | --- |
| 4, as in CI | 1.7 to 3.7 s | 0.5 to 2.1 s |
| 3 | 2.5 to 8.7 s | 1.0 to 2.9 s. Another run failed while it got under half of its cores' time. |
| 2 | fails | still fails, with calls of 300 to 800 ms |

A takeover still has about twelve round trips, so the known issue about overloaded machines stays.

**Cost.** A reader that stops early may have been sent four times what it needed.

**Tests.** `TestAQuietChainsPastTakesFewRoundTrips`, `TestPagesGrowOnlyWhileTheArchiveIsQuick`.
