# Tests changed after the first full run of these changes

| Test | What was wrong | What guards its promise now |
| --- | --- | --- |
| `e2e.TestTheBrowserClientsReturnsGetPastAFullMailbox` | Its setup left room in the stranger's mailbox. On a slow machine another operator used that room, fewer than 256 outputs waited, and returns were taken again. They used up the collection's share, so the payer's return was held, as the manual says. With each operator paused in turn for 6 s, that happened in 2 runs of 5: 382 sent and 129 delivered, and 372 and 120. | The same test, with the same checks and limits. One message now overfills the mailbox, and each operator must refuse it before the browser starts. With those pauses the return arrived in 3 runs of 3. |
| `client.TestAStrangersHeirIsNeitherCreditedNorLeftWithTheNote` | It no longer caught the break "an heir with no key tries the zero one", since the sum of payouts now stops a forged payout too. | Its four cases stay. Two more forge a return, which only the check of the key stops. |
