# Tests replaced with the rule for a new bank's debts

| Test | Why | What guards its promise now |
| --- | --- | --- |
| One check in `TestWhatDesksOwedANewBankCountsAsPaidOut` | It wanted an amendment alone to change what a past transition owed, which changed the total at a saved root. | The same test wants 0 from the desk's next transition on, and 340 at the one before, also after a further amendment. |
