# The benchmark changed a network that its clients were reading

**Found by** the race detector in CI, in `TestTwoLoadProcessesShareTheShoppersAndCollectEveryPayment`.

**Cause.** The benchmark set the network's trusted accounts when it opened its shoppers. The desks had started by then, with the same `Network`. That was harmless until
a writer began to read the list at the start of each pass over its mailbox. No other program changes a network after it has made a client.

**Fix.** The list is set before the first client is made.

**Test.** The same one, with `-race`. Three series of 25 each met the race before the fix, and three passed whole after it.

**Cost.** None.
