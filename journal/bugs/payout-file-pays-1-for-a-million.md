# A payout file paid 1 for 1,250,000

**Found by** a model that tested the clients.

**How it showed.** Under `to,asset,amount,id,memo,department`, a row that ended in `1,250,000,pay-1` paid 1, with the id 250.

**Cause.** `checkNumbers` joined only two cells. `1,250` leaves the id `000`, which is invalid, so the row seemed to have one reading.

**Fix.** It tries each run of cells that is a number, in groups of three or in Indian groups such as `12,50,000`.

**Test.** `TestARowThatCanBeReadInTwoWaysIsRefused`.

**Cost.** An amount, an id and a memo such as `500,170,250` need quotes if the next cell could be an id.
