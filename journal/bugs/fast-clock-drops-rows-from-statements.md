# One moment of a fast clock dropped a day's rows from statements

**Found by** a model that tested wrong clocks.

**How it showed.** 200 rightly dated payments were in neither Monday's statement nor Tuesday's.

**Cause.** The search for a time found any place where the clock passed it, and which one depended on the chain's length.

**Fix.** One rule dates the transitions around that place, and a wallet's rows. See [dating](../dating.md), also for its limits.

**Tests.** `TestStatementsAddUpHoweverAHistoryIsCut`, `TestTheShorterStretchIsTheWrongOne`.

**Cost.** Each end of a period reads about 8,000 transitions more, or 16,000 where the clock is not steady.
