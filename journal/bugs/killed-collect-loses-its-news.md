# A killed `Collect` never gave its payments

**Found by** a model testing the clients. The line hung while it cleared 16 advices, and the program was killed.

**Cause.** It consumed advices before it returned them.

**Fix.** With a state folder it consumes only what an earlier call has returned. A kill during its last sync still leaves the news to the statement.

**Test.** `TestCollectConsumesNoAdviceBeforeItsFolderHasGivenIt`.

**Cost.** Advices are cleared one call later.
