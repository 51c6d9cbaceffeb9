# Clients missed the one operator that reached a majority

**Found by** a model that checked clients' histories. One operator reached two more, and all other links were cut. Some payments went round the other four until their 5 s were over.

**Causes.**

- The Go client shunned an operator for as long as a minority takes to fail, but here four fail. The TypeScript client shunned one for a second, and so went round three.
- The Go client rationed its fourth and fifth dials, as in an overload, and would close no connection that held a long poll.
- A write that was admitted just before the cut took 3 s to be called in doubt.

**Fix.** In Go, operators that have said "no majority" stay last resorts while others say so too. That answer earns a dial, and such an operator's connection gives way unless a write is open on it.
In TypeScript, a request tries every operator before it tries any again. A node answers an admitted write as in doubt as soon as the majority is gone.

**Tests.** `TestAClientFindsTheOneOperatorThatReachesAMajority`, `TestLongPollsDoNotKeepAClientAtOperatorsWithNoMajority`, `TestAWriteThatLosesItsMajorityIsSoonInDoubt`,
and "every operator is tried before any is tried again" in TypeScript. With the clients' part alone, a payment at the moment of the cut still failed.

A tester then found the same with full disks and hung nodes, which decline at once. Those answers keep an operator a last resort too, but earn no dial
(`TestAClientFindsTheOneOperatorThatDoesNotDeclineAtOnce`).

**Cost.** In a true outage each client that writes dials once in 0.7 s, in place of once a second. A write that meets a cut of 1 to 3 s is asked for again, where it could have waited.

## The rest: the search gave up the operator that it was looking for

A call still timed out in about one run of three. With 60 wallets on a crowded machine, dozens did in each run.

**Traced** with a build that kept each client's dials, requests and answers, and printed them after a slow call. The one operator that serves has all the clients, so its handshakes are the slowest.

- Its dial counted as hanging after 25 to 300 ms. It was then closed to make room, or as a surplus, while idle connections to operators with no majority were kept.
- While it was dialled again, the request went back to an operator that had just declined it, which costs 0.7 s each time.
- The one dial that a "no majority" earns could go to the spare connection, and so to an operator that had already declined.

**Fix.** For 0.7 s after a "no majority", the client is searching. An idle connection to an operator that has declined then gives way before any dial does, and a request waits for a
handshake that is under way before it goes back to such an operator. No spare is dialled there. The TypeScript client has a socket for each operator and closes no dial, so it needs no change.

**Test.** `TestAClientWaitsForTheOneOperatorThatIsNotCutOff`, of whose 600 seeds 215 asked some operator twice. `TestFrozenOperatorsDoNotKeepAClientFromOneThatHasItsMajorityAgain` guards the wait.

**On real processes,** a run of 110 s with 60 wallets on three cores then had no failed call. One of 50 s had had one, and two at once had had over a hundred.

**What is left.** The case in knownbugs still failed on its one rerun, with three networks on four crowded cores. Both of its 2 failed calls were of one kind: two devices of a wallet
paid the same id just as the links were cut. That is not traced. Each must both search and claim the chain from the other, which may simply not fit into 5 s.

**A wrong guess.** A dial of an operator with one seed seemed to hang for 20 s. The transport ends it after 10 s. With a client's packets dropped for 12 and for 13.5 s, it sent within 0.7 s of their return.

**Cost.** In an outage with frozen nodes, a request spends up to 0.7 s between two tries on their handshakes, so it can notice the majority's return that much later.
Four operators still take 0.7 s each to decline, so a call needs a timeout of over 3 s to reach the fifth.
