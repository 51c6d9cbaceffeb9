# A model's review of the changes after b39d9fb

A model that had written none of this code read it for broken promises and lost money, for eased tests, and for design.
It read the chains, spares, archives, lanes, moves and leaving closely, and most of the store and the segments. It did not read placement by load or the transport.

## Safety

It found no way to break one of the five promises. It found six faults in what a desk does with a [bounce for an heir](leaving.md), none of them in a release but the fourth.
Each has a test in `client/heirs_test.go` that failed before the fix.

| Fault | Effect | Fix |
| --- | --- | --- |
| A missing output key was read as the zero one. | A stranger who named any key as its heir minted any amount there. Otherwise its note could never be consumed. | Only a key from a colleague opens a bounce. A stranger's is junk, in both clients. |
| An heir credited the bounce of a declined direct note. | A stranger minted any amount, once a desk had left. | An heir books a bounce by the rules of any return. |
| An heir credited a payment that its payee had spent. | The payee had the money twice. | The same |
| A desk that had handed over its debts took a bounce for spent. | The payment was lost. | It leaves other treasuries' bounces to its heir. |
| An heir that had handed over its keys could not open a bounce. | It could never leave. | It leaves that to its own heir. |
| A refused payment was sent on to whichever heir its payer named, and could bounce off that. | A stranger who named a leaving colleague minted any amount. | A return that was sent on is never kept. |

A second reading then found [two more](leaving.md) that this one had missed. The random economies missed them all, since they have one treasury and no altered desk. Anyone can found an account, so a desk's public words deserve no more trust than a wallet's.

As a test of the archives, the client's tests were run with an archive after every 4 KiB, tiny pages, and a gap that stays open for 2 s. They passed, over 146 takeovers from an archive.
That run left out the tests of a takeover's speed, and the one of a long chain, which those sizes make too slow.

## Tests

Every change to an existing test, oracle, break or generator of seeds was read. `a20ef84` and `8c1bff2` had already restored seven checks, and no other needed that.

| Change | Verdict |
| --- | --- |
| Four operators no longer have to resume after all five reboot at once. | **Weaker, as the product is.** [That is the price](reboots.md#when-all-five-stop-together) of letting any three restart. The new scenes hold both rules. |
| Without a majority, only a drawn id must be refused. | As strict. A caller's own id must now be in doubt, which another test holds. |
| The retry table lost most of its cases. | They moved to `testdata/vectors/flow.json`, and now bind both clients. |
| A drawn workload may hurt over two operators, though not at once. | Harsher |
| One seed in 40 draws a load, and one in 8 has machines with costs. | A count of seeds now has 2.5% fewer storms, and the loads besides. |
| The oracle excuses a bounced payment, and a wallet's stale first read. | Each has a rule of its own in that place. |
| One break is gone, for the order of a lane's pages. | Its rule went too. Its test is unchanged, and two breaks guard the runs that are now kept past a gap. |
| Tests of the poller, the throttle, unfiled runs and the heap's tuning are gone. | So is that code. |
| Several scenes hold back another message, or repeat a call. | Each only brings about the race that it always checked. |

## Design

Little logic was written twice. The store now follows a pointer in one place, and the pool's tests share one rig. The outputs' file was split in three,
and a chain's record has a file of its own.

## Left

- If a desk is abandoned after it names an heir and before it hands over its key, its bounces wait in the heir's mailbox until that leaves too.
- A bounce that must wait, for room at a wallet or through an outage, is opened again only when its desk restarts or claims its chain anew.
- While a standby's gap is open, each forged return of a real payment makes it read a page of its chain. That ends when the gap is filled.
- The random economies should have a second treasury, with an altered desk.
- `TestScenes` only logs two limits on the p99, which the network does not meet.
