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
