# Some S3 services took no pack

**Problem.** Every write had `If-None-Match`, which Backblaze B2 is reported to refuse. None had a checksum, which AWS demands under a default retention. Mocks with those rules got no pack.

**Fix.** A write looks for the file first, and is then a plain `PUT` with `Content-MD5`.

**Rejected.** Looking with `HEAD`, whose 404 has no body, so that a proxy's passes for the bucket's own. Also trying the condition, and dropping it after a 501. Services differ in how they refuse, and the condition gains little: a pack is named by its hash.
Only the mark `OWNER` can be raced for, by two operators that first use one bucket in the same moment. The loser then sees the other's mark within a minute, and before any guard counts it.

**Test.** `TestAServiceThatTakesNoConditionAndNeedsAChecksumStoresEachFileOnce`. Neither real service was run.

**Cost.** One read and one MD5 for each pack. A bucket's policy that demands conditional writes now refuses them.
