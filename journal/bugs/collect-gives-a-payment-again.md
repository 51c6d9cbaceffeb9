# Go's `Collect` gave one payment again and again

**Found by** a model testing the clients.

**How it showed.** After another device's `receive`, a payment of 500 was new in 9 of 10 calls.

**Cause.** A fenced writer emptied its set of given advices after each payment, to bound it. By reading: the set was stored only at `Close`, and a repeated verdict counted as new.

**Fix.** The set loses only what a look shows to be gone. With a state folder the set is stored before `Pay` or `Collect` returns. Repeated verdicts are left out.

**A fault of the first fix.** It had a fenced wallet clear through a hidden writer. A model testing the fix showed that this stops the successor. So a fenced wallet's advices wait until another writer takes them.

**Tests.** `TestAFencedWalletGivesEachPaymentOnceAndCommitsNothing` and `TestNeitherACrashNorARepeatMakesAPaymentNewAgain`.

**Cost.** One sync of the state folder for each order, and for each `Collect` with news. A crash between that and the return leaves the news to the statement.
