# A take passed a saved price while its teller's replica was repaired

**Found by** the model that put a teller's notes in order, from reading. `TestAPageSaysThatItsBarrierMayHaveMissedAnEarlierPrice` now shows it.

**Cause.** A barrier vouches for what was saved before it began, and the pass ends where the mailbox does when it has passed. In between, a price can be saved without this replica, and a later take arrive.

**Fix.** A follower's page is marked as mixed if the replica has repaired since its last barrier began, or past the pass's end. A take on such a page waits aside, while the host reads its mailbox afresh and books the lists and offers that it finds.

| option | why not |
| --- | --- |
| Repeat the barrier until one repairs nothing | Under a long repair no pass would end, and purchases would wait too. |
| End the pass where the barrier began | What it repairs arrives later, and a cursor is one number. |
| A fresh read for every take | A round trip, and a second read of the mailbox, all the time |

**Cost.** One comparison for each page of a follower. In a small `trades-two-lost` (200 takes a second, 6 desks, two cores), 5 of about 23,500 pages were mixed, nearly all as the two operators returned.

**What is left.** From reading: a replica that has just stopped hearing two peers learns of a price from only one holder, which shows no majority. Until it notices their silence, it can serve a later take.
To close that, every page would have to wait for any batch that one peer has told of, which is on each purchase's path.

**Tests.** That scenario, `TestNoPageOfAReplicaThatMissesNothingIsMixed`, `TestOnlyTheNotesOfAMixedPageMayBeEarly`, and the break "a take on a mixed page waits for no price". The client's tests of trades also passed once with every page mixed.
