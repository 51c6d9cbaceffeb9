# A statement that outlasted an outage left out a wallet's payments

**Found by** a model checking a record of requests against the promises. 31ef0d4c has it too.

**How it showed.** `statement` began while three operators were down, and they came back within its timeout. It exited with 0 and said "No notes are on record", though advices waited.

**Cause.** A folder with no events waits for the operators, and then read the head again, but not the balance or the mailbox.

**Fix.** Both follow whichever read of the head succeeds.

**Test.** `TestAWalletsStatementThatOutlastsAnOutageHasItsWaitingAdvices`.
