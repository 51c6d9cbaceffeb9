# TypeScript called the repeat of a paid id refused

**Found by** a model that tested the TypeScript client.

**How it showed.** A service drew its ids, and made a store for each request. In an outage the repeats of a saved payment and a saved note were `refused`.

**Cause.** "This process drew the id, and this store lacks it" was taken for "never tried".

**Fix.** Every id that a caller gives may be in use elsewhere. A call with no id draws its own, which for a direct note is bound to its terms,
and gives out a void one if it is refused. The wallet page calls it so.

**Tests.** In `ts/test/outcomes.test.ts`, "a saved id is not refused from another store, whoever drew it".

**Cost.** An id from `newID` or `newPayID` is in doubt in an outage, and one from `newID` takes a record. Programs that want neither give `undefined`.

**A slip.** The first version called a payment in doubt if only a read had gone unanswered, and so gave out an id that `settle()` later dropped.
"A payment that drew its id and signed nothing is refused, though a read went unanswered" shows that.
