# A state folder with a hole in it paid saved ids again

**Found by** a model that tested the desks. It showed in two ways:

- A backup was copied over the folder. The desk started, and paid 24 of 60 saved ids again.
- One bit flipped in the last record of Pebble's manifest, with the same result.

**Cause.** Either way an older manifest met the newest logs, so the writes between them were gone. The folder checked only that its newest write was there. Tables that were staged were not counted at all.

**Fix.** Each write merges a random term into one key, and sets another key to the sum that the terms should have. Each staged table brings a term too. An opening refuses a folder whose sums differ. The merger keeps the name of Pebble's default one and reads its rows, so earlier folders open, and an earlier program can still open these.

**What failed.** The review proposed a byte for each write, which an opening would have to read for ever. A sum stays eight bytes. The first version missed a staged table from another history of the same folder, with the same name and size. So Pebble now numbers its files from the time of each opening. It also only counted staged tables, and one history's table could stand in for another's. So their terms are random too.

**What is left.** Writes by earlier releases have no terms, so such a folder is [compared with the chain](old-state-folder-still-pays-twice.md).

**Tests.** `TestACopyLaidOverTheFolderIsWholeOrRefused`, `TestAManifestThatLostItsEndIsNoticed` and `TestAFolderOpensAfterAProgramThatKeepsNoTally` in client/internal/statestore.

**Cost.** Two small keys in each write, and two more synced writes for each staged table.
