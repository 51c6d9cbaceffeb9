# `Receive` never ended if its fetch kept starting again

**Found by.** A model that read the clients.

**How it showed.** Scripted operators answered each fetch with the first page of a new session, as happens when a client must keep changing operators. `Inbox` gave up after the timeout, and `Receive` ran until its context ended.

**Cause.** The guard was in `Inbox`, and not in the paging that both use.

**Fix.** It is now in `mailbox.next`. Its time counts from the first new start after the last new note, so one change of operator never trips it. `Follow` goes on, as through any outage.

**Test.** `TestAFetchThatOnlyEverStartsAgainEnds`.

**Cost.** None.
