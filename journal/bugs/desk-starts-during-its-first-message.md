# One id was saved as a message and as a payment

**Found by** a model that read the code.

**How it showed.** A desk started while its first `send --id` was held up. It then paid that id, and every later message's.

**Cause.** The sender checked that no desk ran, and then changed the record of ids. A desk reads that once.

**Fix.** The change ends with a claim, which fences whoever read the old record. A record of its own has any later sender finish a change that was cut short. A second look at the desk's announcement is not enough, since a desk serves before it has announced itself.

**Tests.** `TestADeskThatAMessagesSenderMissedDoesNotPayItsID`.

**Cost.** One more read for a desk's message. The first one stops a writer that runs unannounced.
