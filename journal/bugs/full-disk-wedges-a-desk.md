# A desk whose disk was full for a moment never paid again

**Found by** a model that tested the desks. With room again, every payment got 503, and `/healthz` said that the desk was well.

**Cause.** A failed flush or bookmark fails the state folder for good, and nothing told the writer. It stopped only when one of its own writes failed, and none was tried, since the lookup before it failed first.

**Fix.** The writer stops as soon as its folder fails, for any reason. The desk then exits with 1, and its unit restarts it.

**Test.** `TestAWriterStopsWhenItsFolderFails` in client.

**Cost.** None.
