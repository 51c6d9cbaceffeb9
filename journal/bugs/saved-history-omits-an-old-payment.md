# The page's saved history omitted a payment that waited during the upgrade to tellers

**Found by** a model that tested the clients.

**How it showed.** The file's columns added up to 7.50, and the balance was 10.50.

**Cause.** Such a payment is never credited. Its desk sweeps it with what the wallet had collected, so the sweep's row counts nothing either. The page cannot count the note, since a stranger's treasury can send one that looks the same.

**Fix.** As in the Go statement, a last row has what the balance holds beyond the others. The page reads the balance before and after the history. Unless the two agree and are current, it saves the file without that row, and says so.

**Tests.** `TestTheSavedHistoryCountsAPaymentThatWaitedAtTheUpgrade` in a browser, and ts/test/untold.test.ts, which replaces the test that passed while the bug was there.

**Cost.** Saving reads the balance twice, which can wait for a silent teller. The row has no time, payer or memo, and the page's Activity does not list it.

A model testing this found that the last row made up a debit of the money in an unlisted treasury. A balance that is marked `unlisted` now gives no such row (untold.test.ts).
