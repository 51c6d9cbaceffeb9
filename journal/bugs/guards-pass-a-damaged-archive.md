# The guards passed archives that could not give their history

**Found by** three testers, on separate processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `node ready` and `may-restart` passed with every pack overwritten by zeros. | A guard compared only names and sizes. | It reads the packs. |
| A node mended a rotten pack for one loop, and passed without the history of 6 of 10 desks. | Other loops listed the same pack, and nothing told them. | The finder leaves a note beside the pack, which every listing sees. |
| A bucket that ignored ranges took all history, gave none, and passed. | `Read` took any answer to begin at its offset, and checks read only from 0. | `Read` goes by `Content-Range`. Each check of a pack also reads a range, so no history is dropped for such an archive. |

[The journal](../guards-read-packs.md) has the options.

**Tests.** `TestGuardsCountNoArchiveWithAnyOneDamagedPack`, `TestADamagedPackIsCondemnedForAllWhoShareItsArchive` and `TestGuardsCountNoArchiveThatIgnoresRanges`, each with a break,
and `TestARangeIsReadRightlyOrNotAtAllWhateverTheBucketMakesOfIt`.
