# Three small faults of leaving and recovery

**Found by.** A model that tested the clients, by reading. Each test below then showed its fault. None of the fixes has a cost but the read that is named.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A standby's event for a hand-over's note had the debts and the leaver's output key as its memo. | Only booking the note replaced that memo, and a standby books nothing again. | Both use one function. | `TestAStandbysEventsShowNoRecordsOfAHandOver` |
| After a recovery, an old outbox sent a message under an id that the desk had paid. | It remembered that its key needs no check, which was true of the earlier key. | A replacement key's outbox checks each time. | `TestAnEarlierKeysOutboxSendsNoMessageUnderAPaidID` |
| `receive` beside a running desk that was leaving exited with 1. | It waited for payments that such a desk leaves to bounce. | It asks whether the desk is leaving, and then waits only for direct notes. | `TestReceiveBesideALeavingDeskWaitsForNoPayment` in e2e |
