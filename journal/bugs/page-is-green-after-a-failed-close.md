# The live page said that the books balance after a close that failed

**Found by** a model that tested the pages (L1, L3 and L4).

- One auditor's close began first, ended last and found a fault. Every page stayed green, since it kept only the close that began last.
- A close that ran, or was interrupted, did not show. Its notice was written only after the wait.
- A close that waited told its auditor of 777 USD from a sender that is no bank, and the page only whom it waited for.

**Fix.** The page is green only on evidence. It shows a fault until that auditor has closed again or has left. A close posts its notice as soon as it has its call, and the notice has its doubts.

**Tests.** `TestLivePageShowsTheFaultOfACloseThatBeganFirstAndEndedLast`, `TestLivePageShowsACloseWhileItRunsAndWhatItDoubts`.

**Cost.** One more write for each member at a close's start. An auditor's mistyped `--expect` keeps the page red until that auditor closes again.
