# A swept wallet's past statement closed too low once a second treasury paid it

**Found by** a model that tested the fixes to statements.

**Cause.** A sweep that no advice told of is dated by its account's first advice. Our fix took the lowest number of all the wallet's accounts. A second treasury's number 1 then meant that nothing had been swept.

**Fix.** Each account has its own first advice. The row goes with the next one in the chain that is not number 1.

**Test.** `TestAnotherTreasuryDoesNotMoveASweep`.

**Cost.** The row names no treasury. If one transition has the first advices of two such accounts, it takes the earlier time, which may be before the sweep.
