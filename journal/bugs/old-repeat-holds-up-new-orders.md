# One old repeat held up other wallets' new orders

**Found by** a model testing undated `Ref`s, with the operators' archives down.

**Cause.** Our fix, which has a teller search for each such order. One search served a whole draft, and failed for all if one verdict's transition could not be read.

**Fix.** The notes whose records the index lacks get a search of their own.

**Test.** `TestAnOldRepeatHoldsUpNoNewOrderOfItsDraft`. A store that fails stands in for the archives.

**Cost.** A second look at cached pages.
